# A busy instance is not dead

An alert flood of 401 packets takes one instance about 40 ms, and more on a loaded machine. It then missed the 50 ms
heartbeat timeout, and so did the standby that repeated the batch: 17 of 19 runs had a failover.

| Option | Verdict |
| --- | --- |
| A longer timeout | Every real failure pays for it |
| A thread that answers heartbeats | A function that hangs would look alive, and never count as crashed |
| Suspend a batch and return to the event loop | The executor would have to be resumable inside timers and completions |
| **Answer between callbacks** | Chosen. One clock read per 32 callbacks or events |

Other control datagrams are deferred to the next poll, because their handlers can touch the pipeline that is running.
With it, 0 of 30 runs had a failover. The stall timeout of 250 ms still replaces a slow instance, and a store node has no
such mechanism.

Unpacking a configuration also ran on the event loop, to compute its version. The controller now names the version, and
the loading thread unpacks and checks it.

That was not enough: the thread inherited the pinned CPU and the priority of the event loop, and so halved the instance's
capacity. It now runs at a lower priority on the CPUs that the process started with, and so does the freeing of an evicted
rule set. With five reloads of all public rules at 300,000 packets/s in one partition, the longest delay fell from 160 to
11.6 ms, and a reload took 2.1 instead of 1.6 s (one run each; the changes were not measured separately).
