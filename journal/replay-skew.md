# Bounding the skew between partitions in a replay

## Problem

A shard's time is the latest stamp time that it has seen. Sent as fast as possible, a capture of
several minutes fits into one batch per partition. The first batch to reach the scan detector's shard
moves its time to the end, and the failures of every other partition then fall into one window.

## Options

| Option | Result |
| --- | --- |
| Bound the difference between sent times | Rejected on paper: it does not order the batches at the shard |
| A fixed bound on the lead over other partitions' outcomes | Rejected on paper: 1 s is too coarse for an aggregate bucket in a one-second capture, and costs 86,400 round trips for a day |
| The same bound, chosen from the capture by a budget of round trips | Chosen |

Single runs on 32 cores with a load average of 37 to 78, when the budget above 1 s was 8,192:

| Capture | Skew | Replay time |
| --- | --- | --- |
| 3 M packets in 10 s, four functions | 64 ms | 33.5 s |
| The same with `--max-skew 100s` | None in effect | 19.8 s |
| 1.5 M packets in 1,500 s | 1 s | 7.2 s |
| 100,000 packets in 28 hours | 16 s | 16.2 s |

The last was the slowest for its size, so the budget is now 4,096, and `run` warns when the skew
exceeds a second.

That budget gave wrong verdicts, and is gone. A day-long capture of 86,400 packets at half of an
aggregate plan's rate got a skew of 33 s, and 19,200 packets were dropped as `over_aggregate_rate`.
With the default capped at 1 s none is. The replay takes 59 s instead of 5.9 s (single runs, load
average 55); `--max-skew` still selects the fast and inexact one.

No outcome arrives during `withhold_commits`, so the bound then follows stamp acknowledgements. With
commits withheld for 6 s and two of three NAT instances killed, the capture of 1.5 M packets had
910,994 packets replayed.

The 3 M packet times above were first blamed on the round trips below. They came from file output;
see [replay-speed.md](replay-speed.md).

## What still costs a round trip

The first reply of a flow, and the second pass of a hairpinned packet, wait for a verdict and block
their partition. Inserting a second pass whenever its first pass ends would avoid the wait, but would
make stamps depend on timing. 50,000 packets between subscribers took 3.0 s.
