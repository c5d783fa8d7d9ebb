# The stall at 60 seconds

## Problem

Every long run stopped once for 300 to 540 ms, 60 s after its flows were opened. A profile of that second
had `RawTable::expire_rows` and its sort on exactly three processes, the replicas of the scan detector's
shard. A shard's time is the latest stamp time, so it stands still once the fastest partition has opened
its flows. Nearly all 400,000 sources then get one deadline.

## Options

| Option | Verdict |
| --- | --- |
| Expire a bounded number of rows per entry | Results would depend on ticks, which the verifier does not see. An expiry handler changes other rows, so late expiry is visible |
| Limit the expiry rate as a function of time | Deterministic, but new state in the snapshot, and equal deadlines must still be sorted together |
| Keep the generator's partitions in step | Hides it in the benchmark only. And the last of a subscriber's ten flows still falls near the end |
| The function forgets a source at its deadline, and removes the row up to a sixteenth of the window later, by a hash | Chosen. No verdict, event or listing changes; only `max_sources` sees the row |

At 100,000 packets/s and 4 M flows, the 9 s trial that contains that moment went from p99 302 ms to
1.3 ms, one run each.

The runtime still expires equal deadlines together. A function whose rows are created in a burst needs the
same remedy.

## A burst of new flows

With a live clock, deadlines are as spread as the packets were. `bench --overload flows` opened 250,000 flows in one
second in one partition, beside 100,000 packets/s, with UDP timeouts of 6 s. The workload's longest delay was 10.3 ms,
and under 5 ms during the expiry. Beside 300,000 packets/s the burst was [shed](overload-detection.md) in part: 20.7 ms, and
1,345 of the workload's packets lost. One run each.

A million flows in 15 partitions, beside 4.2 Mpps, reached 656 ms in one run, which the host disturbed and which was
not verified. The cause is unknown; its UDP timeouts of 5 s also expired the workload's own flows.
