# Exact timers with a large result cost their batch its packets

**Found by** reading the code.

**Symptom.** After under 1,024 exact timers with 96 MiB of results, a function dropped the later packets of the batch. Its complete phase did so after any number of them.

**Cause.** `ResultLimiter` recognized timers by their number, and only in one phase.

**Fix.** It leaves out the bytes of all exact timers, in both phases.

**Test.** `CallbackBudgetTest.FewExactTimersWithALargeResultCostNoPacket`.

**Cost.** Two sums for each run of due timers.
