# Bystanders lost over 5% to others' overload

**Found by:** the project's benchmark, `bench --workload mobile --rate 3200000 --duration 12s --overload text --overload-rate 1523810`.

**Symptom:** The other subscribers lost 5.5% of their packets. The target is 0.1%.

**Cause:** A model of one partition, with the real traffic, chain and shedder in virtual time, lost 3.4%, nearly all of it in
the fastest downloads. The benchmark's rate quadruples 2 s before the overload. Those downloads were therefore beyond
twice their average of 10 s, and a baseline cannot rise during shedding. With a constant earlier rate the model lost 0.006%.

The model showed a second fault. The controller's minimum load is measured from outcomes, but was compared with estimates
at admission, which lack the reported costs of handshakes. A minimum of 1.1 times the earlier load could thus exceed the
capacity, and the delay stayed at 230 to 320 ms.

**Fix:** A baseline is at least the subscriber's average of the last 2 s, counting only time without congestion. And the
allowed load is divided by the ratio of the outcomes' costs to the same packets' estimates, at most 1.5.

**Test:** `LoadShedderTest.KeepsDownloadsThatThePartitionCarriedShortlyBeforeAFlood` and
`DrainsTheBacklogAlthoughTheBystandersCostsAreUnderestimated`. Each fails without its part of the fix.

**Rerun:** Seeds 1 to 3, on idle machines with 32 vCPUs. Every run was verified, and had 25 scan events. The first two rows
alternated on one machine.

| Commit | Others' loss | Their p99 | Longest delay | Longest after the first 2 s |
| --- | --- | --- | --- | --- |
| 2b51db1 | 5.48, 5.52, 5.59% | 44, 48, 57 ms | 102, 92, 113 ms | 28, 26, 29 ms |
| f1d1579, before this fix | 3.92, 3.55, 3.95% | 170, 245, 199 ms | 187, 421, 337 ms | 186, 178, 148 ms |
| fc1c1fc | 0.034, 0.026, 0.027% | 105, 69, 84 ms | 181, 167, 165 ms | 21, 24, 20 ms |

**Cost:** The first second has a longer delay than at 2b51db1. The causers got 19 to 24% of their packets through, instead of 24
to 31%. One who raises its load over several seconds ranks with the other heavy subscribers.

**Limit:** In the model, `--overload flows` at 1,500 packets/s per causer still costs the others 1.3%, down from 11.7%. Half of that
is HTTP. A transfer that starts during an overload and is as heavy as a causer ranks with the causers.
`LoadShedderKnownIssueTest.DownloadsThatStartDuringAFloodAreKept` shows that. Its four downloaders and four causers that join
late send the same packets at the same times, so no rule keeps the former and sheds the latter. Dropping from the heaviest sender of a full queue
would hit them first: each has four times the load of a causer.

**Attempt:** Subscribers whose first packet of the episode came during shedding were ranked as if their load were their baseline. The late
downloads then lost nothing instead of 64%. But a second flood of 100 late subscribers cost the established downloads 60% instead of nothing,
so it was dropped.
