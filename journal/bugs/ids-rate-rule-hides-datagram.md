# A rate rule hid a fragmented datagram from `alert` rules

- **Found:** An independent model-run test of 336923d: two datagrams with one identification and an equal last fragment.
- **Cause:** A datagram that a rate rule has counted is kept, in case its completing fragment was dropped. Equal fragments of the
  next datagram joined that row. The first differing one erased it, and them with it.
- **Fix:** Later fragments start a second row, and also join the counted one until they contradict it. A datagram that
  completes both rows is inspected once.
- **On the way:** With equal deadlines the counted row was taken for the newer one and erased, so a copy of a dropped fragment
  passed. Clearing its mark after a skipped inspection dropped good fragments as overlaps.
- **Test:** `IdsFragmentHistoryTest.ARateRuleHidesNoLaterDatagramFromAnAlertRule`. A random search compared 6,000 senders of
  reordered datagrams with one identification, with and without a rate rule. The rule cost 669 of them an alert and 961 a good
  fragment before the fix, and none after it.
- **Cost:** A fragment that arrives first and completes the counted datagram again is inspected with it, so that datagram alerts
  and counts again. In that search 997 senders got an extra alert, instead of 695.
- **See also:** [This fix let a signature pass, and was replaced](ids-rate-rule-lets-fragments-pass.md). Its tests remain.
