# A failed `down` advises deleting the confirmed set

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** After `save` and the controller's death, `down` failed and advised `down --discard-state`, which
deleted the set.

**Cause.** `down` always saved again, and its advice ignored the directory's content.

**Fix.** An intact, unconsumed set of the running cluster is its current state, so `down` just stops. It holds the
directory's lock until then, and `resume` takes that lock too. If a save fails beside any earlier set, the advice
is SIGQUIT, which keeps it.

**Test.** `SavedStateTest.DownKeepsTheSetThatSaveConfirmedEvenWithoutAMajority` and
`FailedDownDoesNotAdviseDeletingAnEarlierSet`.

**Cost.** `down` after `save` reads the set once, instead of writing it.
