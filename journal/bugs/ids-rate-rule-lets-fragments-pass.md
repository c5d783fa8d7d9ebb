# A rate rule let fragments past a `drop` rule, and counted a datagram twice

- **Found:** An independent model-run test of 3d4d839, with datagrams that share an identification and match a rate rule.
- **Symptom:** A copy of a fragment that another rule had dropped passed, and two datagrams counted as three. Both came with 3d4d839.
  As in 2b51db1, the next datagram's fragments also completed a dropped datagram at the receiver.
- **Cause:** The process phase does not know a rate rule's verdict. The defragmenter kept each counted datagram in case of a drop,
  and guessed from later bytes whether it had been delivered. Other rules' verdicts depended on that guess.
- **Fix:** The defragmenter's special cases of 336923d and 3d4d839 are gone: it takes such a datagram for delivered. The complete
  phase records the fragments that a rate rule has dropped (`DroppedDatagrams`), and drops those that overlap them.
- **On the way:** No rule in the process phase can do it. Head, tail, tail is a copy that must be dropped or the start of another
  datagram that must not count, and only the verdict tells which.
- **Test:** `IdsFragmentHistoryTest.ARateRuleLetsNoCopyOfADroppedFragmentPass`, `ARateRuleLetsNoLaterDatagramCompleteADroppedOne`,
  `ARateRuleCountsDatagramsWithAnEqualLastFragmentOnce`. Of all sequences of up to 5 fragments of 7 kinds, 78 delivered a signature
  to a model of Linux's reassembly before the fix, and none after it. The three tests fail with the sources before 392e32d.
- **Cost:** With a rate `drop` rule, each fragment defers one operation. A datagram that reuses a dropped one's identification within
  `fragment_timeout` can lose a fragment. Beyond [a subscriber's share of the table](ids-flood-fills-dropped-datagrams.md), copies pass the rate rule.
- **Open:** A differing first fragment ends the record, so a copy then passes the rate rule. `IdsDecoyKnownIssueTest` shows it.
  Those two fragments are also a good datagram with a reused identification. Dropping only an exact copy would not stop a sender who changes a byte.
- **Tried:** Keeping the record. That drops the copy, and fails `ARateRuleDropsNoOtherDatagramWithTheIdentificationOfADroppedOne`.
