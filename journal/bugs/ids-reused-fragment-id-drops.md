# Good fragments were dropped when their identification returned

- **Found:** An independent model-run test of the detector: with unequal path lengths, or under a rule with `detection_filter`.
- **Cause:** Since cd34e66 any unequal TTLs counted as a decoy, and each combination of two datagrams counted as a match.
- **Fix:** Only a TTL below 32 counts. Rate rules see no combinations, and other bytes replace the kept datagram that one has counted.
- **On the way:** Without the last part, the datagram that 5d8c525 keeps after a possible drop still counted twice.
- **Cost:** A completing decoy hides a match from a rate rule (`IdsDecoyKnownIssueTest`).
- **Tried:** Letting rate rules count the combinations again. That finds the match, and fails `ARateRuleCountsEachDatagramOnce` and
  `ARateRuleCountsDatagramsWithAnEqualLastFragmentOnce`.
- **See also:** [The replacement lost fragments of the next datagram](ids-rate-rule-hides-datagram.md), and
  [was removed](ids-rate-rule-lets-fragments-pass.md).
- **Test:** `IdsFragmentHistoryTest.UnequalPathLengthsDropNothingWithAReusedIdentification`, `ARateRuleCountsEachDatagramOnce`.
