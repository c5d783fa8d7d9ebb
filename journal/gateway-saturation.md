# A saturated gateway thread

## Problem

The [fair queues](overload.md) held only what exceeded a partition's window. When the gateway's own thread was the bottleneck, the cluster answered
each frame before the next poll, so the window was never full. The backlog formed in the kernel's queue, where all subscribers wait and lose alike.
Twenty downloads raised a light subscriber's round trip to 26 ms, and 200 subscribers with 100 connections each cost it 6 to 21% of its packets.

## Rule

Each turn of the loop reads all input, and sends a bounded cost (`src/edge/turn_budget.h`). The rest waits in the fair queues. The next turn follows at once,
so the bound wastes no CPU time, and needs no estimate of the thread's capacity. A thread that waits has credit for a burst of seven turns.

| Option | Why not |
| --- | --- |
| Count the thread's delay in the credit window | The window is per partition, and a thread serves several. It also tolerates 4 ms, which a round trip pays twice |
| A second fair queue before the forwarder | It needs its own accounting of progress, fragments and losses |
| Drop in a BPF program | It needs privileges that VXLAN mode lacks, and one program per mode. It would raise only the rate that a thread can read |

## What each part gains

`scripts/gateway-tcp tun` with one thread on a busy machine, in single runs of 4 s. The round trips are medians in ms.

| Step | 20 downloads: Gbit/s, round trip | 200 x 100 connections: Gbit/s, loss, round trip |
| --- | --- | --- |
| Before | 7.7, 26 | Not rerun |
| The budget | 4.0, 5.8 | 0.14, 0.9%, 59 |
| RPS on the TUN devices | 4.6, 3.7 | 0.56, 0, 19 |

- **The budget costs goodput:** each packet of a saturated thread is copied and classified, and its batches are smaller.
- **RPS had never worked with one thread.** That thread wrote to a detached queue, whose index is beyond the device's, and the kernel then steers nothing.
  A write ran the subscriber's TCP stack, 68% of the thread's time, and a turn took 20 to 45 ms. One thread now loads the steering program too, and writes to its own queue.
- A host without RPS still has such writes. So the quantum shrinks once a turn takes over three times its cost. Shrinking at any excess made the batches of a gateway
  that shared its CPUs with the cluster too small: it forwarded 70,000 packets/s instead of 190,000, in single runs on a busy machine.
- A credit of 4 ms lost 11 packets at the start of a flood in `TurnBudgetTest`: the outcomes of that burst took longer than the kernel's queue lasts. It is now 2.1 ms.
- A pause's backlog needs no credit, so it keeps its order. Age alone cannot tell it from an overload whose reads lag, which would then never reach the queues.
  So the exemption starts only in a turn with full credit that follows one without old packets.
- One burst enforced the window for 1 s, and classification then took 8% of a half-idle thread. Without a full window that now lasts 20 ms.
- A refused flow's next packets are dropped as they are read, for 10 ms (`src/gateway/refused_flows.h`). A flow with a timeout may not grow again, and timeouts count
  against the budget. These three were not measured by themselves.

## A flood that is faster than queueing

A queued packet costs about 1 µs, and a refused one a tenth. With a million small packets per second, the thread spent seconds filling 256 MiB while the kernel dropped 3 to 22% of
the bystanders' packets. So the longest queues stop growing once the thread lags (`src/edge/input_lag.h`). Then none was lost at 2 million packets/s, seven times what the thread forwards.
The runs with the rule had a higher CPU priority, so only `TurnBudgetTest` isolates it: 1.9% against 0.

A first version counted two long turns as a lag. A thread that catches up has those too, so the ages of the packets now decide.

## The queue's own cost

With 100,000 new connections per second on two CPUs, a gateway either never queued, or queued and then carried only 55,000. With 10,000 accounts and 150,000 flows, the red-black trees missed
the cache at each level. A heap, lists by length, and no index for flows of one packet lowered the gateway's CPU time from 2.25 to 1.6 to 2.0 s. The rate is still 55,000 to 72,000, and 111,000 with `--no-shedding`, which loses 9% in the kernel:
a whole window leaves and returns at once, so the gateway and the cluster idle in turn. Releasing at most half of it per poll gained nothing.

The same cost kept a stall's backlog from draining above about 80% load. So a backlog that shrinks does not enforce the window, and one that is no overload waits unclassified
(`src/edge/arrival_queue.h`), up to half of the memory. It is classified 1,024 packets per poll once an overload begins: left in order, the first 200 ms of a costly flood would hold everyone for seconds.
The busy machine hid the gain of these two.

## The loss in VXLAN runs

With 20 downloads, light subscribers lost 7 to 13% in VXLAN mode, and the gateway counted no drop. The border router's veth device did: with GRO its peer has a
ring of 256 frames, and it had no queueing discipline. The test network now has one.

## The latency target

The [flush schedule](gateway-light-load.md) made any steady load wait. At 500 packets/s per partition, a wait of 3.5 ms collected two packets.
Now a flush delays the next by its share of 32 records. Below 32 records per spacing that converges to no wait, and above it to the full one.
The idle round trip fell from 5.4 to 0.9 ms, and that at 5% of the goodput from 5.6 to 1.2. Those loads take 0.2 to 0.3 more CPUs. The cost at 50,000 packets/s is unchanged.

## On a quiet machine

[Performance](../docs/performance.md#the-gateway) has the figures. The host withheld 1 to 79 s of about 470 s of CPU time per run. What they leave open:

- Twenty downloads add 9 to 14 ms with four threads, against 3 to 5 with one thread on another machine. A packet then passes the turns of two threads, which the kernel's steering could avoid if it knew the partitions. That cause is not measured.
  In VXLAN mode they add about 19 ms and lose nothing; the router's new queue probably holds most of that.
- With 20,000 connections the goodput is a third of af29a0e's: reading takes most of the thread, and queues of seconds cause retransmissions.
- At 0.8 Mpps four threads are saturated. They carried 0.65 to 0.72 Mpps, at 4.8 to 5.7 + 5.3 to 5.9 µs; af29a0e carried 0.12 to 0.36 and lost packets in each run.
  One of the three runs shed 24,736 packets there and [failed its check](#two-faults-of-the-check), with 106 more missing. Its other counts were not kept.

In a profile at 50,000 packets/s, the kernel's AF_XDP send is 14% of all CPU time, the leader's `sendmsg` 13%, and an idle cluster's timers a quarter. No function in user mode exceeds 3%.

## Two faults of the check

Saturated runs of `gateway-load` reported wrong packets. Both causes were in the benchmark. Each row is one run with one gateway thread on a busy machine.
"Unexplained" is the missing packets less the drops that the chain and the gateway counted.

| Run | Unmatched | Unexplained | Mistranslated | Forwarded after 262,144 later packets |
| --- | --- | --- | --- | --- |
| `mobile` at 450,000 packets/s, the former checker | 7,631 | 7,631 | 0 | Unknown |
| The checker keeps overdue packets | 0 | 0 | 0 | 6,484 |
| `operator` at 300,000 packets/s for 20 s, `tcp_transitory_timeout` of 5 s | 0 | 0 | 37,935 | 116,959 |
| The same with the NAT's default of 240 s | 0 | 0 | 0 | 107,374 |

The routers forgot a packet after 262,144 later ones, and a fair queue holds a heavy flow for longer. The second fault appeared in a saturated run of the backup, with 752,225 packets.
A connection whose handshake is shed or late stays in its opening state, so the benchmark's short timeout ended its mapping, and its next packet rightly got a new port.

## Limit

A thread's reads take finite time. Beyond that rate the kernel drops packets that nobody has classified, and a gateway needs more threads.
