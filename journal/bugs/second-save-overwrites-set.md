# A second save overwrites the confirmed set

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** After `recover`, an interrupted second `save` left a mix of both under the first manifest, and `up`
restored 636 of 970 rows.

**Cause.** Both saves of one pause used the same file names, on the assumption that a paused group cannot change.

**Fix.** A save keeps an intact set of its pause. If that set is damaged, its manifest goes first, so no mix can
pass as complete.

**Test.** `SavedStateTest.SecondSaveOfOnePauseReplacesNoFile`.

**Cost.** None.
