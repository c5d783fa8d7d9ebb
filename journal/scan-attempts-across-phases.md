# Scan attempts across the two phases

## Problem

The shard refuses an attempt, and the complete phase learns it. The attempt's reply or timeout is
seen by the process phase, which never learns it. Without a link between the two, a refused attempt
also counts as failed, and its timeout renews the block.

## Options

These were compared on paper; only the last was built.

| Option | Result |
| --- | --- |
| Report outcomes from the complete phase | Its operations have no results, so nothing could emit the event for the failure that starts a block |
| Refuse by stamp time, so that an outcome can recompute the decision | A lagging partition, or an equal stamp time, passes the block |
| A shard row per pending attempt | An insert and an erase at random addresses for every attempt |
| Ranges of refused sequences per source and partition | Block, unblock and block within one timeout needs a list of ranges |
| A bitmap of refused stamps, 64 per row | Exact and O(1). Admitted attempts have no row, and a fast scanner uses its rows in order |

Later packets of a refused flow have the same problem. If the process phase deferred only unanswered
flows, a blind SYN-ACK would turn a refused flow into an established one. So every packet is
deferred, and the complete phase looks it up. In return, TCP data needs no row and no lookup in the
process phase. A small table of affected subscribers is checked first; otherwise one blocked
scanner's rows cost every packet of its partition a cache miss.

## Answers in the window

An exact window needs a timestamp per answer: 6 million rows at 100,000 flows per second. Each
source has 64 counters instead, and an answer counts up to one slice too long. They began in a table
of their own, to keep the row of a forged source at 80 B. Moving them into the source row (216 B)
saves the answer operation one lookup.

## Measurements

A temporary driver ran the executors in one thread: 16 partitions, batches of 256, 400,000
subscribers with Zipf load, 4 million flows, huge pages. The machine was shared (load average up to
21), and equal binaries differed by up to 70%, so the times are only indicative. An empty function
cost 14 ns per packet in the same driver.

| Version | Complete phase, ns/packet | Shard, ns/operation with one hot source | Shard time ÷ process time of that run |
| --- | --- | --- | --- |
| First | 28, 29, 43 | 115, 129, 138 | 0.73, 0.78, 0.76 |
| With the table of affected subscribers | 22, 22, 25 | 141, 162, 231 | 0.80, 0.81, 0.92 |
| And answers in the source row | 25, 30, 31 | 142, 143, 187 | 0.65, 0.64, 0.66 |

The second version has the shard code of the first, which shows the noise. Only the last column
suggests a gain from the third, of about 15%; it was kept because it is also less code.

The process phase took 73 to 148 ns per packet, far above the 25 ns that were planned. In the
profile, the prefetch instructions themselves were the largest item, followed by the timer heap: a
3 s timeout sifts up past the idle deadlines of all older flows. The deltas are 0.9 B per packet,
and the partition rows 64 B per flow.

## A wrong first version

With a full flow table, an untracked UDP flow had no row, so its reply looked like an attempt by the
other end. A forged flood could thus get its victim blocked. The tracker now remembers which
subscribers have untracked UDP flows, and does not count their possible replies.
