# The cost of the IDS's flow state

## Problem

With the public rules, `mobile` had 579 B of IDS tables per flow and copy, and flow state took as much CPU
time as matching. Every changed word is also diffed, replicated and applied four times.

The figures come from one thread that runs one of 15 partitions of 4 million flows at 6.4 Mpps, with waivers,
deltas, a standby and a replica, on a busy Xeon. There a NAT takes 220 to 250 ns per packet. Symbols of `perf record`
are summed by cause. Versions ran side by side, three times.

## Memory

| Table, B per flow | Before | After | Why |
| --- | --- | --- | --- |
| Idle-flow index | 259 | 0 | A clock hand |
| Blobs | 151 | 5 | Interning, and the erasure of stale public endpoints |
| Quota accounts | 33 | 6 | A remote host had a row while any flow of it had a blob |
| Flows and QUIC depths | 117 | 109 | One row per QUIC flow |
| Pages, mostly HTTP bodies | 19 | 18 | |
| Sum | 579 | 138 | 113 with 500,000 flows per partition, where fewer are closed |
| Rows per flow, whole chain | 12.6 | 6.9 | Each also has an index entry in two instances |
| Delta bytes per packet, whole chain | 92 | 76 | 46 of those are pages |

In a cluster with 200,000 flows, the whole chain fell from 1,111 to 381 B per flow and replica. The first of those runs was
overloaded, and the gaps of its shed packets held further bytes.

## Time

| ns per packet | Before | New tables | And the fast path | Limit |
| --- | --- | --- | --- | --- |
| The flow's row, TCP state, normalizer rules | 301 to 322 | 248 to 272 | 206 to 210 | 50: one lookup and 100 instructions |
| Blobs and pages | 209 to 232 | 152 to 156 | 138 to 150 | 25: copying 226 B |
| Quotas and eviction | 241 to 251 | 83 to 87 | 47 to 49 | 10: 0.38 charges |
| Table operations, prefetches, deltas, copies | About 530 | About 380 | About 310 | 60: 0.16 trains with two overlapped misses, and a diff |
| **The IDS without matching and checksums** | **1,276 to 1,356** | **831 to 879** | **694 to 719** | **145** |
| The standby, whole chain | 210 to 223 | 133 to 139 | 141 to 145 | |

The limits are estimates, and the fourth row is the remainder. The goal was 2.5 times, and the result is 1.9. The tables' own
index and diffs changed between the columns too, and the third has a cheaper start of the matcher, so no column is one change alone.
The normalizer now adds 9 to 12% to the instance and its standby, instead of 17%.

| Class | Share | Keyed rows that it reads | Rows that it inserts, and that are later erased |
| --- | --- | --- | --- |
| Waived | 54% | The flow, twice. QUIC had a second table | None |
| Bare ACK | 24% | The flow. If it releases copies, also the next line's rows | None |
| Segment within the depth | 16% | The flow, three accounts, a range, 1.4 extents. Each of its 6 pages had a key | 6 pages without keys. Per train a range, 1.6 extents and a remote account |
| The same in a handshake or an HTTP body | | Also the parser's blob and its log's extents | Also those and the log's pages |

## Changes

The gain of each is that of its own symbols. Insertions and erasures in the tables fell by another 70 ns.

- **A clock hand** (130 ns, and 370 row changes per 1,000 packets). The index moved every flow with a blob into four linked
  lists after one idle second, and out again with its next packet. Now nothing happens below seven eighths of a limit. Above it, a packet
  reads 256 slots, and evicts at most eight flows, the longest idle first. Slots are equal on all instances, so that is deterministic.
- **Interned blobs** (116 B per flow). We expected many different partial matches, and planned a table of short blobs. In fact every TLS server's
  stream has the same four, from rules like `content:"|16|"; depth:1; content:"PortSwigger CA";`. That follows from the rules and the protocol,
  and not from the generator. A flow's row has three one-byte indexes into 255 shared values. A value whose index is taken is an ordinary blob.
- **Stale public endpoints** (30 B per flow). A handshake in several segments stored one, and nothing erased it.
- **Pages without keys** (45 ns). One keyed extent has the slots of 16 pages. The page size stayed, so the migration needs no owners.
- **One quota row per host** (80 ns), in a table for each scope, so that a train finds all three without hashing.
- **The fast path** (55 ns, and 330 instructions) takes 68% of the packets. `IdsFastPathTest` disables it with a header rule, and
  compares verdicts, events and table digests. Of 23 conditions that were removed in turn, the test noticed 18. The others are `is_established`, `is_unparsed`,
  `has_sent_valid_checksum`, `has_lost_buffers` and the public endpoint, each of which only sends more packets to the general path.

## What failed

- An [earlier analysis](bugs/ids-buffer-quota-stalls-partition.md) rejected a scan in steps, because the account can fill first. It was right for
  unacknowledged bytes, whose search began only at the limit: with copies in one flow of 600, 24 of 50 live connections left the invariant.
  The hand now starts at seven eighths, and none does. An eighth of the default pool lasts for 20,000 full segments, in which it passes 5 million slots.
- Without the bound of eight, one packet repaid the debt of a whole stretch of slots without candidates, which grows with the table.
- Leaving the row of a single range uncharged let a flood of fragments exceed its quota by 5%.

## Not built

| Option | Estimated gain | Why not |
| --- | --- | --- |
| Keep the latest train's copies out of the tables until the batch ends | 200 ns | It helps only because the generator acknowledges within the train |
| A linked list of copies in the flow's row | 115 ns | 8 B per flow, and a crafted retransmission would walk 4,400 rows |
| Charge no host while the pool is nearly empty | 90 ns | A second accounting rule, which real round trips would seldom reach |

That property of the generator also flatters the deltas. Pages take 226 B per packet, and only 46 B outlive their batch. With real round trips nearly all would.
