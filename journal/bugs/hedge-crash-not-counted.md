# The crash of a hedging standby was not counted

**Found by** an intermittent failure of `test_crash_directory_has_the_packet_that_crashes_instances`: both instances were dead, and no leader had logged a switch.

**Cause.** The standby had got the batch as a hedge, and the leader read both disconnects in one iteration. The first ended the hedge, which forgot the standby's batches.
`SIGKILL` sends no `HangNotice`, so nothing else recorded the second crash, and the suspension came one crash late.

**Fix.** A hedge becomes the active instance when that disconnects. It also saves a replay.

**Test.** `DefectiveFunctionTest.CrashOfAHedgingStandbyCountsAfterThatOfTheActiveInstance`.
