# `down` after an interrupted `resume` saves a set that `up` refuses

**Found by** a model's reading of the save path.

**Symptom.** `down` exited with 0, and `up` called the state outdated.

**Cause.** `resume` marks the set before it ends the pause. If it died in between, the next save reused the marked
ID.

**Fix.** A save first completes such a `resume`, and then starts a new pause.

**Test.** `SavedStateTest.DownAfterAnInterruptedResumeSavesASetThatIsNotOutdated`.

**Cost.** Packets flow for a moment between the two pauses.
