# A stale duplicate fragment made the next datagram count twice

- **Found:** An independent model-run test of 392e32d, with a reused identification and a rate rule.
- **Cause:** A datagram is reassembled both with and without fragments that are over 2 s old. Both versions were equal, and both counted.
- **Fix:** The second version is not inspected if it equals the first. The older row starts again with the further fragments, as
  the receiver does, so a sender cannot get two datagrams for one count.
- **On the way:** Treating an overlap in the restarted row as a fault dropped good IPv6 fragments, for 1 of 15,000 senders in a random search.
- **Test:** `IdsFragmentHistoryTest.AStaleDuplicateFragmentDoesNotMakeTheNextDatagramCountTwice`.
- **Cost:** Such a datagram is stored once more.
- **Tried:** Not counting the second version for the rate rules that the first has matched. That test then passes, but a duplicated first
  fragment delivers both versions for one count: excesses of a rate rose from 291 to 344 in 17,840 sequences, modelled in input order.
- **Differing versions:** With the sequences excluded in which the restarted row completes too, that works: the versions of a datagram count
  once for each rate rule and flow (`DifferingReassembliesOfADatagramCountOnce`, `DifferingReassembliesWithADuplicatedFirstFragmentCountTwice`).
  In 67,000 sequences of matching fragments on real processes, modelled in egress order, drops below the rate fell from 14,196 to 0, with no excess.
  With harmless decoys among the fragments, excesses rose from 1,812 to 1,862. The shortest new ones contain
  [a decoy that defeats a rate rule by itself](ids-rate-rule-lets-fragments-pass.md), which the double count had hidden.
- **Regression,** found by an independent model-run test: a second match in the same version counted as another version's, so ten requests in a fragmented
  segment counted once. Now each match of an earlier version cancels only one, and TCP is excluded (`ARateRuleCountsEachMessageOfAFragmentedSegment`).
- **Undone by mistake:** An independent model-run test of 54174ee got one alert for head, middle, 3 s, tail, middle, tail, head, and
  cca57f6 undid the fix. But the edge holds the late fragments until the second head, so the receiver gets one datagram. In
  egress order, a model of Linux finds 2 missed alerts in 17,840 sequences with the fix, and 58 without. Excesses of a rate are 107 and 136.
