# A gateway's crash got a subscriber blocked

- **Found by:** an independent model-run test of the scan detector.
- **Symptom:** A gateway was killed with 120 answers in its socket. Their subscriber, who had no usual answers, was blocked.
- **Cause:** Only a running gateway reported a loss. And a source's own next attempt confirmed its waiting block without
  looking at the loss that this packet reported, also after a planned stop.
- **Fix:** A leader probes each idle gateway that it knows (`EdgeLiveness`). After six unanswered probes, the next packet's
  stamp reports a loss, and so do those of the following 10 s unless a new edge has appeared. A leader's first packet reports one
  if its edge is new to the partition, which replaces the special case for a planned stop. A loss excuses only attempts with an
  earlier stamp. `BeginAttempt` carries the time of the loss. A source below `threshold` loses its targets if its timeouts ran in
  the gap before the report.
- **On the way:** Watching only edges with outstanding outcomes misses a gateway that carries only the answers. Probing only while
  the partition has traffic finds an old crash when a scan begins, and excuses that scan. Watching every edge took the end
  of a replay for a crash, so the ingress header now says whether its edge is a gateway.
- **Test:** `EdgeCrashTest`, and `ScanWithdrawalTest.AttemptThatReportsALossDoesNotConfirmItsSourcesBlock`. The former has the
  default `attempt_timeout`, because the 60 ms of the earlier expected-failure test are below any safe detection of a failure.
- **Rerun:** The finder's script passes, and so do runs with a second gateway and with a restart after 6 s.
- **Cost:** 2.5 probes and replies per second for each idle pair of an edge and a partition, 1 B per ingress header, and 8 B per attempt. A real scan's
  timeouts add no targets for up to 10 s after a gateway has ended.
- **Remaining:** See [scan-unknown-gateway-blocks-subscriber.md](scan-unknown-gateway-blocks-subscriber.md).
