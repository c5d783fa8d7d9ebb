# The work of a batch is independent of the tables

**Problem.** Each mechanism had its own budget, so each new loop started without one, and nothing showed a loop over a whole table until a site was large.

**Rule.** Tables count their work, and a test compares the longest batch of each command, reload, timer and record at two sizes (`WorkBoundTest`). A progress record ends its timers at
`kMaxWorkPerProgress`. Work on a whole table is a `TableSweep`: one row with a slot, and deferred timers.

## Two counts

| Count | Has | Decides |
| --- | --- | --- |
| Charged | Inserted and erased rows of every kind of table, rows of groups and sweeps, and a timer's `report_cost` | Where a progress record ends its timers |
| Read | Index searches and scanned rows | Nothing; tests add it |

One count for both was the plan. But a function may look a row up only to fill a cache of its own, and prefetch callbacks depend on the bounds of batches. Instances would then end their timers at different rows.

A hard limit per callback was rejected too. An exception in the middle of a release leaves half of a subscriber's rows, which is a wrong answer instead of a delay.

## What the test found

Table accesses of the longest batch. The first two columns are from before the fixes.

| Step | 10,000 rows | 30,000 | 10,000 now | A million now |
| --- | --- | --- | --- | --- |
| Any reload, with two NAT pools | 55,507 | 125,507 | 51,200 | 51,200 |
| A new subscriber range | 368,455 | 1,063,638 | 131,281 | 126,464 |
| The removal of a subscriber prefix | 448,456 | 1,303,641 | 174,596 | 171,008 |
| The publication of plans | 50,000 | 150,000 | 5,120 | 5,120 |
| A recovery from a survivor | 132,056 | 392,056 | 57,344 | 57,344 |
| The timeout of a drain | 41,493 | 41,405 | 41,498 | 41,262 |
| All attempts time out at once | 19,460 | 19,460 | 19,460 | 19,460 |
| A release | 593 | 593 | 565 | 564 |

The run with a million rows also showed that an expiry prefetched all rows of one deadline at once. It now stops at 1,024.

## The IDS

`ids_cost_search` mutates a conversation for each parser, and keeps the slowest packet and the most time per reported cost. It found two faults:

- The literal scan of a message's buffers was free, and ran again for each DNS question or file transfer in it. One datagram took 124 ms for a reported 13 ms.
- A flow's expiry could search as much as two packets, and reported nothing: 69 ms. A progress record ran 1,024 such timers, and answered heartbeats after every 32.

After both fixes, a search of 30 minutes with the public rules **missed the goal of 25 ms**. On a machine with three times as many threads as CPUs, packets that spend their whole budget took 50 to 80 ms;
one such packet took 24 ms at a quieter time. One response, which declared gzip without being it and had a head of 60 kB, took 368 ms for a reported 6. That version saved no inputs, and neither a
reconstruction nor five more minutes on that shape found it again. A lower budget was rejected, since it would skip more of a long stream behind a gap.

## Group index

A table above a million slots now gets more lists, so a query reads at most 16 rows of other groups on average. A query also links a 64th of the slots that it has scanned.
With one chunk per query, the first queries of a new instance together scanned a table of *n* rows *n* / 4,096 times.

## On processes

The packet path has 0.13% more instructions (912.4 and 913.6 million in the functions, by callgrind, for `verify` of 200,000 packets).

One run had 4 million flows in four partitions, the four functions in one segment, the public rules, and 5,000 bystander packets/s. All its processes shared three CPUs of an overloaded machine. No packet was lost.

| Step | Longest delay | CPU time of an instance's event loop |
| --- | --- | --- |
| None, 15 s | 12 ms | 1.5 s |
| A reload of the rules, 5 s | 21 ms | 0.5 s |
| A drain of half the flows with a timeout, 30 s | 206 ms | 6.7 s |
| The next 100 s, in which the detectors' idle flows were due to expire | 442 ms | 8.7 s |

So the goal of 50 ms is **not shown**. The removal of a prefix did not run, since the reload lacked its drain.

A reload from one copy of the public rules to three delayed packets by 48 to 78 ms with two instances, and by 50 to 56 ms with 0.2.0. With 16 instances on the same three CPUs it took 137 to 278 ms,
while each of them unpacked the rules. No event loop of a store node or an instance then ran for over 10 ms at once. `SCHED_BATCH` with long slices and `SCHED_IDLE` for the loading threads changed little;
each node had its own session, in which alone a priority counts. The regression on an idle machine is not traced.

## What still grows

- The recovery from a disk sets a timer for every lease, and restores every manual block, in one callback. No packet passes before its end in any case.
- The end of a capture visits every flow of the IDS.
- An instance sorts the timers of one deadline at once, and reads every key at the first query for a range of groups. Neither is in the counts.
- A reload visits each public address of the partition, and a release each row of its subscriber. The configuration bounds both.
