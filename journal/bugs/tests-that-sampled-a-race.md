# Four tests depended on the machine's speed

**Found by** runs at a load average of 100 to 280, and a search for tests that skip themselves. No assertion has changed.

**`test_scale_out`** failed in two of two runs beside four other clusters on three CPUs, with 0 and 25 packets in flight instead of 50,000.

*Cause.* Instances that waited for a CPU counted as failed, 66 and 80 times. Their penalties postponed some moves until the 15 s without commits had ended.

*Fix.* The test is `exclusive`, and its cluster runs at the highest priority. Beside 12 busy loops on three CPUs, one of three runs had too few packets in flight at the usual
priority, and none of three at the highest. `run` can neither raise the failure timeout nor end `withhold_commits` on a condition, so the 15 s remain a time limit.

**`port_record_test`** failed at its ratio of four right look-ups to one delayed.

*Cause.* A slow disk. The first packet of each lease waits for a flush, and a look-up within that reported delay is undetermined. With the cluster's file system frozen for
150 or 300 ms at a time, it got 130 to 33 and 159 to 42. With 14 busy loops on its one CPU it passed, at 172 to 6.

*Open.* Files on a tmpfs made it pass, but the review found that weaker, so the test is unchanged. The product should hold only the packets that depend on a flush.

**`restart_race_test`** skipped itself if a warning filled the pipe before the line about `store:0`. The pipe now admits one line at a time, up to that line.

**`test_down_waits_for_a_save_that_starts_after_its_check`** skipped itself if `down` took the lock first. The test now holds a shared lock from the start, which passes
the check of `down` and denies it the lock. Both tests passed with the lost race forced: by an unhealthy cluster, and by a sleep of 7 s.
The second also failed once in CI, when a descriptor of `down` closed while the test listed them. It now ignores such a descriptor.
