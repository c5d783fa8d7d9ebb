# A store node's restart started shedding

**Found by:** the project's benchmark, `bench/fault_delays --cases kill-store --count 5 -- --workload mobile --rate 3200000`.

**Symptom:** Five restarts lost 29,758 to 86,986 packets, at a constant load within the capacity.

**Cause:** The repair after a restart slows some partitions, so their delay grows while outcomes arrive. Any burst of 2.5 ms
of CPU time above the normal load then counted as a surge, although it explained almost none of the backlog.

**Fix:** In 872e4e5, a surge must explain half of the backlog and exceed 20 ms of the normal load. It sheds only the
subscribers beyond twice their baseline.

**Test:** `LoadShedderTest.ShedsNothingOfABurstWhileARepairSlowsThePartition`.

**Rerun:** On an idle machine with 32 vCPUs. The first run of the last row had a long backlog too, and lost nothing.

| Commit | Seeds | Lost packets | Longest delay |
| --- | --- | --- | --- |
| 2b51db1 | 7400 | 68,858 | 334 ms |
| f1d1579 | 7400, 8311, 8312 | 0, 0, 0 | 27, 26, 35 ms |
| fc1c1fc | 7400, 9421, 9422, 9423 | 0, 0, 0, 0 | 518, 26, 25, 25 ms |

**Cost:** A real surge is shed later, so its first second has a longer delay: see
[the bystanders' measurements](overload-sheds-bystanders.md).
