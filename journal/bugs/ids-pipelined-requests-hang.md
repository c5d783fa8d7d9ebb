# One segment before 50,000 requests suspends a partition

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** The segment that ended a gap took 570 ms, and both instances counted as hung.

**Cause.** Each request loaded, compared and stored the other direction's list of 22 KiB, without a charge.

**Fix.** That state is charged by its size, as are the searches of the list in HTTP/2. [One packet has a limit](../ids-packet-budget.md).

**Test.** `IdsStepBudgetTest.OnePacketCannotSpendItsSubscribersBurst`.

**Cost.** A request behind 1,000 unanswered ones costs about 3,000 steps.
