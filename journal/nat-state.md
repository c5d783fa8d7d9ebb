# The NAT's rows

## Problem

Every changed word of a row is replicated to four processes, and every row that a packet reads is
two cache misses (index bucket, then row). The budget was 130 B of rows per flow and about 40 ns per
packet. The NAT needs lookups by inside end (endpoint-independent mapping), by public end
(endpoint-independent filtering) and by flow (TCP state, the flow quota, solicited or not).

## Layouts

Only the chosen layout was built; the other sizes are arithmetic, without subscriber and block rows.

| Layout | Bytes per flow | Rows read, in / out | Why not |
| --- | --- | --- | --- |
| A flow row per direction, plus two mapping rows | 112 | 1 / 1 | Over the budget once blocks are added; two copies of the TCP state |
| The first flow inline in both mapping rows, others in a third table | 64 | 1 / 1 | Two code paths for every flow rule, and a train in both directions writes two deadlines |
| **One flow row keyed by the public side, plus two mapping rows** | 80 | 1 / 2 | Chosen: most packets are inbound |

Mappings have no deadline, only a flow count, so a refresh writes one word. With subscriber, block
and bitmap rows the measured size is 114 B per IPv4 flow at ten flows per subscriber.

## Measurements

One thread, `FunctionExecutor::process_batch` with deltas on, batches of 128; 1 M flows (65% IPv4,
70% TCP) of 100,000 subscribers, chosen uniformly; trains of 1 to 8 packets, each outbound with
probability 0.4; one new flow per 62 packets; each flow at the packet rate that it has in the
`operator` workload. A 32-core EPYC VM that eight other jobs were using, so times vary by up to a
factor of two between runs. Three runs each, side by side.

| Variant | ns per packet |
| --- | --- |
| A function that only calls `translate` (the executor's floor) | 16, 25, 28 |
| No prefetching | 209, 281, 281 |
| `prefetch_rows` only | 112, 166, 174 |
| Both prefetch stages | 132, 140, 144 |

The second stage's gain is within the noise here. With 10,000 flows, all in cache and none new, a
packet took 75 ns, with a flat profile. Opening a flow took 1.2 to 1.6 µs (one in seven also creates
a subscriber and its event), and expiring one 2 to 4.6 µs, nearly all in serial cache misses. **The
40 ns budget is missed.** The guess that prefetching would hide the second outbound row was wrong:
an outbound packet makes seven index probes over the three passes, against three for an inbound one.
The inline layout is the next thing to try, together with prefetching for groups of expiring rows.

## Deadline slack

A refresh writes the deadline only when it has fallen below `now + timeout`, and then adds slack.

| Slack | Delta bytes per packet |
| --- | --- |
| None | 4.32 |
| 1 s | 3.58 |
| **timeout / 512** (0.6 s for UDP, 14.5 s for established TCP) | 2.51 |

New flows account for 1.8 B in each row, so refreshes fall from 2.5 to 0.7 B. A fixed second gains
little because a flow sends a train only every few seconds.

Expiring up to 0.2% late was reviewed as a possible fault, and kept. RFC 4787 REQ-5, RFC 5382 REQ-5
and RFC 5508 REQ-2 set only minimums, and the block log records the real release time.

## Ports and blocks

- A bitmap per 512 ports finds a free port in at most nine word reads. Probing the reverse mappings
  needs no bitmap, but takes hundreds of lookups in a nearly full block, which is the normal state
  of a heavy subscriber's older blocks.
- A released block stays with its subscriber during the reuse delay. Otherwise a handset that makes
  one DNS lookup every 20 s would hold seven blocks.
- A count of full addresses makes a refusal by a full pool cost one row.

## Draining an address

Leaving all mappings until they idle never ends for UDP with keepalives, such as Wi-Fi calling's
IPsec. Cutting all of them resets every connection. So UDP and ICMP move at their next outbound
packet, and TCP connections stay. This suspends paired pooling for the affected subscribers.

## IP identification

A unique identification for every packet without DF costs a replicated write per packet, and changes
the probes that traceroute matches by identification. Deriving it from the port block needs no state,
but leaves a subscriber 512 values. So fragments, and packets without DF above `min_path_mtu`, take
it from a counter per public address and destination bucket.
