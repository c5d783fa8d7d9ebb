# Reloads and timers did work in proportion to their tables

**Found by** `WorkBoundTest` and `ids_cost_search`, which were written for it.

**Symptom.** With two NAT pools, every reload read every port block. A change of the subscriber prefixes also read all sessions, plans and blocks, and a recovery all pending plans.
The plans of 10 s were published by exact timers of one deadline. The IDS did not charge some scans, or report the cost of an expiry.

**Cause.** Nothing counted a callback's work.

**Fix.** [Sweeps, deferred timers and one count](../work-bound.md).

**Test.** `WorkBoundTest`, `CallbackBudgetTest`, `GroupIndexTest.ListsStayShortWhileTheTableGrows` and `IdsStepBudgetTest.EachDnsQuestionPaysForTheScanOfItsMessage`.

**Cost.** Six tables of one row. Beyond 1,024 slots, the rest of such work follows the reload by the progress's delay, normally under 1 s. So if a reload removes the prefix of
more blocked subscribers than that, the shards get their blocks that much later.
