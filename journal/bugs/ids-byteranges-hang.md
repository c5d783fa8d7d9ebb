# One HTTP response stalls a partition

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A `206` of 160 kB with 10,000 header lines and 4,400 parts silenced a partition for 1 to 3 s. Six suspended it.

**Cause.** Each completed file parsed the head again without a charge, and one packet could spend a whole burst of 100 ms.

**Fix.** Every parse of a head, and each search of headers or matches, is charged. [One packet has a limit](../ids-packet-budget.md), and its sender pays.

**Test.** `IdsStepBudgetTest.OnePacketCannotSpendItsSubscribersBurst`, and `ARemoteHostSpendsNeitherTheSubscribersStepsNorAnotherHosts`.

**Cost.** A packet that needs over two million steps is inspected in part, with an anomaly.
