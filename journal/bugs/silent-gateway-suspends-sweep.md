# A silent gateway suspends every sweep

**Found by** an independent model-run test of the [sweeps](../work-bound.md), which caused it.

**Symptom.** With one of two gateways killed, a reload removed a prefix. Its blocks lapsed for 30 s, and `unblock` was refused meanwhile. A forced reload that added the prefix with another size in that time left 76 blocks that no command removed.

**Cause.** A sweep's second step was a deferred timer at the time of its start, and so waited for `complete_until`.

**Fix.** Its deadlines precede `complete_until`, so every step is due at once.

**Test.** `CallbackBudgetTest.SweepEndsWhileAGatewayIsSilent`. `SecondStartOfASweepVisitsEveryRowAgain` had suspended its first sweep in that way, and now starts the second at once. The finder's two scripts pass.

**Open.** By reading, that second reload still strands blocks if it arrives within the sweep's milliseconds.

**Cost.** A sweep runs ahead of other deferred timers.
