# A stale duplicate fragment makes the next datagram count twice (open)

- **Found:** An independent model-run test of 392e32d, with a reused identification and a rate rule.
- **Cause:** A datagram is reassembled both with and without fragments that are over 2 s old. Both versions are equal, and both count.
- **Failed attempt:** 99e926e skipped the second version if it equalled the first. An independent model-run test of 54174ee then sent
  one datagram twice, as head, middle, 3 s, tail, middle, tail, head. The second got no alert, and passed `detection_filter` with `count 1`.
  A miss is worse than an early drop, so the commit was undone.
- **Test:** `IdsRateKnownIssueTest` has the second count as an expected failure.
  `IdsFragmentHistoryTest.ALateLastFragmentHidesNoRepeatedDatagram` has the miss.
