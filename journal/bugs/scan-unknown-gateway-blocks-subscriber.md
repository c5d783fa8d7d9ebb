# The failure of a gateway that its leader did not watch got a subscriber blocked

- **Found by:** independent model-run tests of the clients' record and of the gateway's loss reports.
- **Symptom:** A subscriber was blocked after its answers were routed to a failed gateway: one that had sent no packet yet, one that
  was idle before a failover, one that had been cut off for over 10 s, or any with an `attempt_timeout` of 60 ms.
- **Cause:** A leader learned of gateways only from their recent records, reported a failure for 10 s although a cut may last 30 s,
  and needs 1 s to detect one. The detector did not wait for that.
- **Fix:** A gateway registers with each partition at its start, and again after 1 s without a probe. The registration, the failure and
  an unreported loss are in the partition's log (`GatewayEntry`). A report lasts until the leader forgets the gateway, and only a new
  gateway on the same host ends it sooner. Probes of a gateway that holds packets and receives nothing are no sign of health. With a live
  clock, a detection waits until 1.25 s after its last attempt, and a loss discards the targets of the timeouts that preceded it by less.
- **On the way:** Registration alone misses a gateway that fails together with the leader.
- **Test:** `EdgeCrashTest`, and `ScanWithdrawalTest.ShortTimeoutsBeforeTheDetectionOfAFailureKeepNoTargets`.
- **Rerun:** The finders' scripts pass for all four cases.
- **Cost:** Protocol 4, with 1 B more per egress header. Without `--announce`, a gateway that crashes or is stopped under traffic and is not
  restarted excuses real scans' timeouts for 30 s instead of 10 s. An `attempt_timeout` below 1 s no longer blocks sooner than 1.25 s.
- **Remaining:** A static route that still points at a gateway after `--edge-timeout` (`EdgeCrashKnownIssueTest`). The cluster gets
  the same packets from an innocent subscriber whose answers take that route, and from a scanner after the route was removed. An
  unbounded report would end the detection of timeouts for good after any gateway's removal.
  The last scan of `EdgeCrashTest.AnswersThatAreRoutedToAnEdgeLongAfterItsFailureBlockNobody` is that scanner, so no change passes both tests.
  A subscriber that made attempts during the report now has [their presumed answers](scan-lost-answers-raise-ratio.md) for another `window`.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
