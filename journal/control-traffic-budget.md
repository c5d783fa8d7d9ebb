# A budget for queries, probes and their answers

## Problem

With 72 store nodes, 288 partitions and 300 packets/s, a cut of 5 s stopped a gateway for as long as anyone watched. After the heal it was sent
30,000 to 52,000 packets/s instead of 920, and packets waited 11 to 18 s. Every waiting partition probed its leader each 8 ms, and asked three members
for the leader. The answers filled the link, which delayed the outcomes, which kept the partitions waiting. Longer intervals only move that threshold,
because the sum still grows with the backlog.

## Rule

Whatever a process sends or causes because it waits is per peer, and within a fixed budget.

| Source | Before | Now |
| --- | --- | --- |
| An edge's probes | 125/s per partition | `ProbeQueue`: 1,000 turns/s, each with up to four partitions of one leader in one packet |
| Leader queries and notices | Up to 750/s per group | Two queues of 500 turns/s. A group asks again only after its queued queries have left |
| A leader's probes for acknowledgements | 125/s per partition | 1,000/s for all partitions. The answer to an edge's probe repairs a lost outcome instead |
| Heartbeats to a waiting client | 33 to 100/s per store node | The client's answer names an interval that gives 500/s in all |
| Heartbeats on failed links that no work uses | Full rate if only the stream was blocked | Four per heartbeat interval |
| The controller's search for working links | Eight nodes verified the links of all groups | Spread over all nodes, at about 16 links each |

## Evidence

The simulator got links of 5,000 packets/s, 30 µs of CPU per input, and an oracle: 3 s after a heal, each role gets each type of message at no more than
twice its earlier rate, plus a constant, and no record waits 500 ms. Each part was switched off alone.

| Without | Result |
| --- | --- |
| The queues' budgets | 5 of 8 faults fail with 72 store nodes, with waits of up to 5.7 s; 3 of 8 with 24 |
| The named heartbeat interval | 1 of 8 fails with 72, by its rate of heartbeats alone |
| Shared packets | None fails with 24 or 72. They matter only for the rate of packets, and for how long a round of probes takes |
| The spread search | The cut of all instances fails with 512, with a wait of 4.6 s |

With every part, 7 of 8 faults pass with 512 store nodes and 1,024 partitions. After 5 s of saturated CPUs, the event reader still gets its whole budget of
heartbeats (534/s, against the oracle's 500), while records wait 160 ms. Its queued notices take that long to end.

The oracle found two more loops.

- **The controller's search.** With 512 store nodes, 1,024 partitions and all instances cut off for 2 s, records still waited 5.5 s at 3 s after the heal, and
  store nodes were sent 240,000 stream pongs per second instead of 4,600. The searched nodes were overloaded by their own probes, so their links stayed failed, and
  failed links stay monitored for 60 s.
- **Links that nobody uses** stayed monitored for 5 s, at four to ten times the normal rate of heartbeats. That caused no stall. It is now 1 s.

Raft, reports to the controller and the instances' requests to a paused shard showed no loop.

On real processes, on a machine with a load of 40 to 140 on 32 CPUs, the gateway of the first paragraph is sent at most 2,400 packets/s after the heal. Its limit of 1 s
on the delay held in 24 of 30 runs on eight CPUs, and in 7 of 10 on four. Those processes had a lower priority than the other work. In the one failed run that was traced, some
waited for a CPU during all of the late seconds. Such runs also log connections that deliver nothing although heartbeats pass, which may be a further loop.

## Options not taken

- **New batched message types** for queries, answers and probes. Bundling in the transport gives the same packets for every type, without a second form of each.
- **A fixed heartbeat interval from the number of store nodes.** It needs no state, but one failed link in a cluster of 1,000 would take 5 s to detect. With
  the named interval, only a fault of many links is slow.
- **Credit for delivered outcomes,** as in a retry budget. No case needed it.

## Wrong guesses

- The oracle first allowed 100 extra messages per second and process. With 72 store nodes it failed at 112 and 120 heartbeats to a client, which came from
  the controller moving leaders back. The constant is now a client's heartbeat budget.
- `SlowLinkTest.RepairLeavesTheLinkToTraffic` then reported a repeated part of a snapshot. It had counted the empty answer to a probe, which 5 of 12 seeds have.

## Two smaller stalls

- **A connection that loses only large segments** was never aborted while the peer sent small ones, because those refresh `tcpi_last_ack_recv`. The controller then
  waited for TCP's backoff after the heal. A retransmitting socket with an open window is now aborted once `bytes_acked` has not advanced for 750 ms.
- **A partition that stalled for 30 s in one simulator seed** was obeying a command to withhold commits, which its paused store node had read only at the heal.
  The simulator's heal now cancels that fault.

## The rules as implemented at commit deb23283

The traffic that a wait causes must not prolong it. So queries, probes and their answers are per peer, come at intervals of an eighth of the wait, and have a fixed budget:

- A client's probes, leader queries and notices take turns by peer (`protocol/probe_queue.h`). Those of one turn share a packet, and so do their answers.
- A client names the interval of the heartbeats that it gets. A leader's own probes of an edge slow down with the number of partitions.
- The controller spreads its search for working links over the store nodes.

With hundreds of waiting peers, each is asked less often, and detection takes correspondingly longer.
