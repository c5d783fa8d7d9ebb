# How large a batch is

## Problem

Timing each system call of a store node at 400,000 packets/s (Zen 5) gave, per second: 19,500 small TCP
sends at 6.5 µs, 20,400 small receives at 3 µs and 6,000 splices at 19 µs, but only 53 ms for the large
receives. Messages, not bytes, were the cost, and a polling leader closed a batch after the first
datagram of every burst.

## Changes

**Wait for the rest of a burst** (`has_more`). 16 noisy vCPUs at 1.8 Mpps, two alternating runs: store
nodes 3,043 and 3,006 against 2,893 and 2,600 ns per packet; p99 730 and 747 against 26 and 34 ms.

**Space batches by the chain's latency.** 32 vCPUs (Zen 3), single trials of 3 s. The rows of each
group ran in sequence; the host was noisiest in the first.

| Group | Spacing; generator's interval | p99 at 0.625, 3.5, 4 and 4.5 Mpps, ms |
| --- | --- | --- |
| 1 | None; 500 µs | 1.21, 4.18, 6.42, 797 |
| 1 | None; 750 µs | 1.60, 4.36, 4.92, 20.3 |
| 1 | 1/4; 250 µs | 1.12, 3.24, 5.31, 19.9 |
| 2 | 1/3; 250 µs | 1.08, 2.61, 3.51, 5.11 |
| 2 | 1/4; 500 µs | 1.21, 2.65, 3.98, 4.92 |
| 2 | None; 1 ms | 1.76, 4.26, 16.5, 17.4 |
| 3 | **1/3; 500 µs** | 1.12, 2.21, 2.83, 4.08 |
| 3 | 1/2.5; 250 µs | 1.00, 2.23, 2.85, 3.46 |
| 3 | None; 500 µs | 1.20, 2.64, 3.41, 4.26 |

A longer fixed interval misses the limit at low load. Spacing serves both ends, and any edge.

## More generator threads

The generator saturates first, near 4.7 Mpps. Commit 7cd4ac3 frees two CPUs for it, by putting the three
store nodes that hold only shards on one. Saturation rose to about 5.2 Mpps, but the median latency rose
by about 1 ms, and p99 at 4 Mpps was 9.0, 5.9 and 5.8 ms against 4.9, 6.6 and 3.7. It was reverted. Both
sides had the leak described in `releasing-actions.md`, so this deserves a second measurement.

## Estimated, not built

From the timings above: sending commit entries to one follower at once and to the other with the next
stamp saves 6% of a store node; instance-to-instance forwarding about 5% and three hops; receiving
straight into the stamp entry 4%. io_uring saves only the entry into the kernel, 2% of the profile.

## The rules as implemented at commit deb23283

1. **Stamp.** The leader gathers the records that arrive, assigns their times, and appends a stamp
   entry that holds the packets. It spaces batches by a part of the chain's recent latency, a third
   with four functions, so they grow with the load. Batches of several edges are at least 0.5 to 1 ms apart.
