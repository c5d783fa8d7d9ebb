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

Weighted fair queueing alone cannot meet the target: with thousands of waiting newcomers of weight 1, an earlier download's share is below its rate.

## The reserved share

An account with a short backlog is charged only for service beyond its share of the earlier load plus 1/128. Accounts go in the order in which their whole backlogs finish, up to a bound
beyond which all are equal. So a subscriber within its share passes every long backlog, however many there are, and floods still share the rest by weight.
`FluidServiceTest` compares the earlier subscribers with a fluid model that has no newcomers, through a stall. Its bound of 50 ms was set after measuring.

The options ran in a simulation of one queue, with one seed: a thirtieth of `mobile`, newcomers with 30 handshakes, and a stall of 20 or 50 ms.
The cells are the earlier subscribers' packets that were sent after over 100 ms, by newcomers per second and the capacity relative to the earlier load. The workload has 167 per partition.

| Rule | Stall, ms | 167; 1.3 | 167; 1.6 | 400; 1.6 |
| --- | --- | --- | --- | --- |
| Weights alone | 50 | 277,180 | 235,921 | 240,502 |
| All backlogged accounts together weigh at most 16 (commit "Bound the total weight of backlogged accounts") | 50 | 263,024 | 61 | 292,046 |
| A refund of the share plus 1/512 when an account begins to wait | 50 | 9,854 | 2,207 | 9,217 |
| The same with 1/128, in the order of the backlogs' ends | 50 | 365 | 123 | 282 |
| **Kept:** dropped packets stay in the backlog's cost, and short backlogs get refunds while they wait | 20 | 0 | 0 | 0 |

- The bound on the weight gives each newcomer a free burst, and those bursts fill the spare capacity.
- A full queue cuts all backlogs to the same length, so the order must count the offered cost.
- Refunds for long backlogs departed from the fluid model. Refunds into the train credit made light subscribers wait 4.6 s after a loss of capacity.
- With 1,000 newcomers per second and a capacity of 1.6, their first packets alone overload the partition, and earlier subscribers still lose packets.

## The credit window

That order did not help the real run: the others waited up to 30 s and lost 403 of 100 million packets, in one verified run with a lifetime of 20 s and a costly trace. In the first second a partition
with 47 waiting accounts received less than its earlier load. The returns raise the cluster's delay beyond the window's horizon of about 5 ms, and the window takes that for a queue.
So packets within the reserved share now have further credit, up to 1.25 times the earlier load and four windows. In the model, with delays of 1 to 26 ms, downloads then wait at most 73 ms; without it 1% were served.

These runs had the workload's rate of returns for 20 s, 1 million packets/s of `mobile`, and a host of nine killed. Each ran once on 32 vCPUs, **without verification**, and the host withheld 1.5 to 3.6%. None lost a packet.

| The others' delay, ms | p50 | p99 | Longest | p99 at the edge | p99 at the release gate | Generator's busy time, s |
| --- | --- | --- | --- | --- | --- | --- |
| Weights alone | 117 | 3,490 | 7,603 | 2,415 | 159 | 205 |
| **Reserved share and credit** | 101 | 1,971 | 4,657 | 1,040 | 167 | 192 |
| Credit up to twice the earlier load | 78 | 1,049 | 5,112 | 335 | 142 | 171 |
| A target delay of 32 ms instead of 4 | 48 | 185 | 300 | 3 | 159 | 77 |

**The target is still missed, and the instances are not the cause:** with the larger window the returns fit, and hardly a packet waits at the edge. Two things stand in the way.

1. The window cannot tell a slow path from a queue, and closes while a frame is overdue (`ReattachKnownIssueTest`). The queue then costs the generator, on the leader's CPU, 2.5 times its
   time, which prolongs the delay. Only probing a larger window can tell the two apart, and edges that share an instance would have to probe together.
2. The release gate alone takes over 100 ms. All disk threads share one CPU with the controller and the RADIUS client, and one disk. A gate per subscriber would spare the others.

## The cost of a returning subscriber

In the last run the instances were busy for 213 s, with 24.7 million packets of `mobile` and 100,000 returns. A local profile with little other traffic gave 1.5 ms per subscriber for 265 packets, including each batch's fixed cost.
It is flat: the cipher has 3%, and no other function over 2.5%. In a profile under load the IDS had 38%, the tables 22%, and the other three functions 12% together. Nothing was changed.

## What failed, or was not built

| Option | Verdict |
| --- | --- |
| Reserve 75% of the service for the earlier shares of the load | Built. The others still waited 27 s, and it departs from the fluid model |
| The same with 90%, only while 32 accounts wait, and with the new rule | Built as b17aba6b. Light subscribers waited 4.4 s in `LastingLossOfCapacitySparesLightSubscribers`. Three runs on a very busy machine showed no gain |
| Cheaper flushes | An append with `fdatasync` and its header takes 69 µs of CPU time. Preallocated files take 73, and `O_DIRECT` 47. Not built |
| At most one flush per 2 ms and file | It would add delay on hosts with spare CPUs. A starved writer already batches. Not built |
| A gate per subscriber | Bystanders would never wait for a disk. Edges would have to hold packets, and delay their acknowledgements and progress for those. [Built later](dependent-packets.md) |

Without batching, a returning subscriber costs six flushes: a Start and a lease on each of three replicas.
