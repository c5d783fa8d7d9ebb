# Messages on lossy links

## Problem

With 5% loss, a batch meets about one loss on its way. The edge's datagram streams repair that within a round trip,
but the rest took TCP.

All runs had three store nodes and three instances in one network namespace, on a loopback device with a 1,500 B MTU and no
offloads. nftables dropped 5% of all packets, from before the trial. Each cell is the p99 in ms of a trial of 4 s, on a
busy machine with a 250 Hz kernel. Linux 6.1 has no `TCP_RTO_MIN_US`, so "200 ms" stands for it; that kernel itself was not run.

| `operator`: congestion control, minimum timeout | 5,000 packets/s | 50,000 packets/s |
| --- | --- | --- |
| Reno, 200 ms | 663, with 4 failovers | 4,278, with 10 |
| Reno, 20 ms, as it was | 171 | 4,463, with 3 |
| Reno, 8 ms, with linear timeouts and early acknowledgements | 56 | 3,657, with 4 |
| BBR, 200 ms | 814 | 501 |
| BBR, 8 ms, with the same options | 76 | 125 |
| **Datagram tunnel,** TCP at 200 ms | 3.4, 7.1 | 34, 35 |

Reno takes random loss for congestion, and every variant waits for a timer to repeat a last segment. No setting
reached 100 ms at the higher rate.

## Decision

`MessageTunnels` (959f975) sends Raft, batch and shard messages through the edge's `DatagramStream` while a link loses
3% of its heartbeats. The protocols already tolerate the reordering and loss of a switch. Healthy links keep TCP, which
sends without a copy. Snapshots stay on it too, so a repair under loss is slow.

With `mobile`, two trials each gave 14 and 26 ms at 50,000 packets/s, 2.7 and 3.2 ms at 150,000, and 26 and 11 ms at
300,000; the host disturbed the first pair. At 900,000, which is 70% of that cluster's highest rate without loss, it was
overloaded: 2.1 and 2.7 s. Without offloads the kernel handles every datagram by itself, and that set-up is near its
limit even without loss, with a p99 of 44 ms.

## Limits

- The verdict needs four lost heartbeats, about 0.4 s at 5%. Until then TCP's delays apply: `all-all-loss` of the fault matrix
  had a longest delay of 0.15 s, with the timeout of 20 ms.
- Below about 1.5% loss each way, a link mostly stays on TCP.
- A lossy connection gets 1.5 s instead of 300 ms before it counts as blocked. At first that outlasted the loss, and in
  one simulated run a follower kept electing a leader that it could not hear (4cc5dd8).
