# Credits and reserved shares

## Problem

The [earlier design](overload.md) guessed the backlog from the round trip, and gave each new account a head start. Its five faults had those two causes:
[floods of many accounts](bugs/flood-of-new-accounts.md), [a full uplink](bugs/full-uplink-counts-as-stall.md), [a stall](bugs/stall-collapses-gateway.md),
[full disks](bugs/disk-stall-exhausts-gateway-memory.md), and paths whose delay rises.

## Design

A packet leaves the gateway only with three credits (`src/edge/edge_admission.cc`).

| Bottleneck | Credit |
| --- | --- |
| The cluster | `ClusterCredit`: a rate and a window, which only the leader's reported delays lower |
| The uplink | The stream's `SendWindow`, now before the queue. The leader's stamp times also show the link's own queue |
| The thread | `TurnBudget`, and a limit on all retained bytes |

**The leader measures, and the edge computes.** Each outcome already carries its batch's delays and its stamp time. So no message changed, and protocol 7 has the same code.
A credit that the leader divides would bound the sum of all edges, where each now keeps 250 µs. It needs a protocol field, and this rule beside it for protocol 7. It was not built.

In an overload, `ServiceRound` serves packets within 1.5 times their account's earlier rate first, for up to 15/16 of the service. That cap needs no estimate of the capacity,
and deficit round robin within the class lowers the highest rates first. Nothing is evicted: the longer a queue, the lower the fill level at which it is refused.

## What each step needed

The rows are single runs, of the two models in `tests/unit/edge/` unless they name a link.

| First attempt | Result | Now |
| --- | --- | --- |
| Cut the rate at each long delay | A stall of 200 ms took 215 | A rise that comes with a gap counts only after a round trip |
| Count every rise only after a round trip | A costly flood delayed others by 9 s | The edge's own delivered cost explains a rise at once |
| Measure the rate per round trip | Four edges each saw the whole capacity, and bystanders waited 1.4 s | With a backlog, over two round trips, and no faster than the frames left |
| Learn costs only in an overload | A costly backlog left as cheap: 4.4 s | Costs above 100 µs are always noted |
| Any account without a backlog is sparse | Packets of 5 ms filled that list: 1.1 s | Only cheap packets |
| Learn the usual delay only without a backlog | A gateway that started under load stayed at a quarter of it | The lowest delay is a floor, and a delay that outlasts half the rate is no queue |
| Only `SendWindow` for the uplink | Losses delayed bystanders by up to 0.76 s | The wait before the stamp lowers the flood's rate |
| 250 µs for each partition, on a link of 100 Mbit/s | That alone queued 45 ms, which counted as the path: 0.3 s | 10 µs while the uplink is full: 28 ms |
| One limit for a link with a buffer of 2 ms | The buffer stayed full, and resent bursts never fitted: 1.7 s | After a loss the uplink's limit is 2 ms: 0.4 s |
| No link credit without a known leader | Nothing was sent, so no leader was sought | The first window waits in the stream |

Timestamps in a calendar queue would cost less than deficit round robin. They were rejected on paper: an outcome cannot correct the cost of packets that are already tagged.

## Results

Single runs on eight CPUs of a busy machine. The earlier figures are the testers'.

| Case | Before | Now |
| --- | --- | --- |
| 8,000 new subscribers at 100 Mbit/s: earlier ones' loss, longest delay | 52%, 10 s | 0, 0.09 s |
| The same at 20 Mbit/s | 55 s | 0, 0.6 s |
| 12 flooders, with a link queue of 100 ms; of 2 ms | 9 s; 10 s | 0.3 s; 0.4 s |
| A stall of 2 s at 600,000 packets/s | 11 to 42% forwarded | All, drained within 4 s |
| Two full disks: growth of one thread | 2,560 MB | 562 MB |

## What remains

- A lost segment is resent in a burst, so a link with a short buffer still delays bystanders by several retransmissions.
- A classified packet costs more than an unclassified one. A thread that is near its capacity may therefore stay overloaded once the detector has fired.
- A thread reads before it forwards, so the start of a flood delays others until the longest queues are refused.
- The dispatch window is still per partition. A gateway's credit sees the other partitions' work as delay, but `replay` has no credit.
- `BottleneckTest` runs 15 seeds, and its bounds were set after measuring. Of seeds 0 to 44, two fail, both with 100,000 accounts. In seed 24 one packet of 75,053 is lost,
  probably beyond its subscriber's estimated share. In seed 44 a saturated thread adds 115 ms, against 103.
