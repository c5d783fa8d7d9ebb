# When 300,000 subscribers return

## The workload

`bench --workload reattach` adds 5,000 RADIUS Starts, 5,000 leases and 150,000 flows per second to `mobile`: 1.33 million packets/s, nearly all of handshakes.
The Starts are signed requests that pass the listener's `AccountingServer` on an edge of their own, without a socket, because the verifier needs each
record's stamp. TLS flows close when the QUIC flows expire, since their own timeout is two hours. So 7.8 million flows are in the tables at once.

## Where the time goes

One run on an otherwise idle 32-vCPU AMD EPYC machine, whose host withheld 1.4% of the time, with 1 million packets/s of `mobile`, a lifetime of 60 s, and a host of nine killed in the middle.
It was verified, and no packet was lost.

| | Measured | Limit |
| --- | --- | --- |
| Instances | 1,194 s of busy time in 150 s. With an assumed 3.7 µs for each packet of `mobile`, a returning flow takes 70 µs, and the returns need 13 of the 15 instances | 15, and 13 without the host |
| The CPU of the disk threads, the controller and the RADIUS client | 100% busy; 13,000 flushes/s | |
| RADIUS response | p50 200 ms, p99 1.5 s | One flush |
| Returning subscribers' packets | p50 79 ms, p99 1.6 s | |
| The others, during the returns | **p50 696 ms, p99 9.2 s, longest 15 s** | 100 ms |

So this machine is overloaded even at that rate, and the target depends on who waits. At 2 million packets/s the longest delay was 35 s.

## What was wrong

That run had the first of these two fixes; without it, one with a lifetime of 10 s had the same longest delay. Both causes were reproduced at about a fifteenth of the size,
on four CPUs of a busy machine.

**The credit window took a wait for disks for a queue.** It admits what the partition delivers in twice its unloaded delay plus 4 ms. With a longer
wait at the release gate, each round trip measured a lower rate and shrank the window again. The leader now reports how far it has committed, and the edge
returns that credit at once. With `fdatasync` replaced by a sleep of 4 to 12 ms, and instances 36% busy:

| The others | p50 | p99 | Longest |
| --- | --- | --- | --- |
| Before | 27 ms | 1,091 ms | 2,722 ms |
| After | 27 ms | 42 ms | 63 ms |

**New accounts held the fair queue's virtual time still.** A returning subscriber's whole demand is below the burst credit, so each passed everybody who had been
sending all along, and none advanced the time. Those got nothing for as long as the overload lasted. The generator magnifies that, since one late first packet stops its stream.
That time now advances by at least half of what each unit of weight receives. In `FairQueueTest` ten downloads get 33% of their fluid share instead of 6%.

**The target is still missed whenever the returns overload the instances.** With the new rule, saturated instances and a bystander load of 66,000 packets/s, the others still had a p50 of
0.9 to 3.2 s and a longest delay of 10 to 11 s, in two runs. The old rule had 15 s and 21 s with 60% more returns, so those runs show no gain by themselves.
Weighted fair queueing cannot meet the target there: with thousands of waiting newcomers of weight 1, an earlier download's share is below its rate. Either
the returns must fit the instances, or earlier traffic needs a priority that survives a loss of capacity. The full size was not run with this rule, nor with the lifetime of 300 s.

## What failed, or was not built

| Option | Verdict |
| --- | --- |
| Reserve 75% of the service for the earlier shares of the load | Built. The others still waited 27 s, and it departs from the fluid model |
| The same with 90%, only while 32 accounts wait, and with the new rule | Built as b17aba6b. Light subscribers waited 4.4 s in `LastingLossOfCapacitySparesLightSubscribers`. Three runs on a very busy machine showed no gain |
| Cheaper flushes | An append with `fdatasync` and its header takes 69 µs of CPU time. Preallocated files take 73, and `O_DIRECT` 47. Not built |
| At most one flush per 2 ms and file | It would add delay on hosts with spare CPUs. A starved writer already batches. Not built |
| A gate per subscriber | Bystanders would never wait for a disk. Edges would have to hold packets, and delay their acknowledgements and progress for those. It is the next step if disks are slow |

Without batching, a returning subscriber costs six flushes: a Start and a lease on each of three replicas.
