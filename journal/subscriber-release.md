# Finding and ending one subscriber's state

## Problem

A mobile address changes hands at every attach. Its next holder inherited the NAT's used quota for
two hours, a scan block and empty buckets. A release must end all of that at one stamp, 5,000 times
per second. But flow tables are keyed by flow, and saved rows cannot grow.

## Options

Only the last was built; the other figures are arithmetic.

| Option | Why not |
| --- | --- |
| Scan the table | Milliseconds for a partition's 250,000 flows: tens of cores at that rate |
| Links between a subscriber's rows | Changes the saved rows, and each new flow replicates writes to its neighbours |
| A generation per subscriber, checked lazily | Another lookup for each packet, and the NAT must log its blocks at the stamp |
| A 16-bit owner tag per slot, scanned with SIMD | Still linear: 500 kB per table and release |
| **An index that each instance derives from the keys** (138dd2c) | Chosen. Like the hash index, it is neither replicated nor saved |

The index is a linked list per hash bucket, about 12 bytes per row. It is built at the first query, so
a cluster that never releases pays one branch per insertion and erasure. Rows are visited in key order,
because the lists' order depends on an instance's history. The NAT keys flows by their public end, so it
groups them by 64 ports and walks the subscriber's blocks.

CPU time for the NAT in the test harness, with ten flows per subscriber and the event's JSON included;
three runs on a loaded machine:

| Flows in the partition | First release, which builds the index | Later releases |
| --- | --- | --- |
| 25,000 | 0.7 to 0.8 ms | 29 to 34 µs |
| 250,000 | 10 to 14 ms | 49 to 59 µs |
| 1,000,000 | 55 to 122 ms | 57 to 69 µs |

The first column was a pause of one instance, once per table and partition, and again after a failover.

Commit 1c35912 removes it with the tags that the table above rejects. An insertion stores a 16-bit hash of its group by
slot. A query scans the hashes that are not yet in the lists, and moves 2,048 slots into them, so the linear cost ends
after 500 queries per million rows. The longest batch among the first 200 releases at a million flows, in CPU time:

| | NAT | Scan detector | IDS | All functions |
| --- | --- | --- | --- | --- |
| Before, three runs | 37 to 40 ms | 27 to 40 ms | 27 to 69 ms | 54 to 109 ms |
| After, three of five runs | 1.0 to 1.7 ms | 0.3 to 0.4 ms | 0.5 to 0.8 ms | 1.7 to 2.6 ms |

The other two runs had a batch of 10 and 11 ms, which a repeat of one of them did not have. That is the duration of a
huge page fault here ([table-memory-access.md](table-memory-access.md)), but I did not confirm the cause.

I expected the store of a hash to be free, since nothing waits for it. It cost `connections` 6 to 8% of its user time, about
200 ns per row. Stored 64 at a time after their prefetches, the hashes cost it 1 to 2%, and `operator` about 1%.

Released blocks leave the subscriber's list. Otherwise the next holder, which has the same address,
would take them during their reuse delay and receive the previous holder's traffic.

## Assigned plans

A table of assignments that each packet reads would add a lookup. The bucket's row had a 64-bit reload
generation whose upper half was always zero, and that now holds a tag of the plan's name. The table is read
only when a bucket is created, or for a packet that gets none. An index into the plans would have changed
meaning at a reload.

Three alternating runs of `bench --in-process` on a loaded machine show no cost above the noise. Per packet, the
rate limiter took 109, 85 and 99 ns at 8ec9552, and 107, 98 and 84 ns now. The NAT, with its
[reclaiming](nat-reclaim.md), went from 135, 109 and 128 ns to 137, 127 and 112 ns.

## The result of a command

`block` read its result from the event log, which the collector may drain first. An exception in a
command or release now also marks the record's outcome, which always reaches its sender (2963815).
