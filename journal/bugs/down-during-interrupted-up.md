# `down` fails right after an interrupted `up`

**Found by** an independent model-run test of the event archive and the planned stop.

**Symptom.** At 5 of 21 points of interruption, `down` exited with 1 and said that the cluster was still up. It
advised a stop without saving. The cluster then stopped by itself.

**Cause.** Only `up` waited for a supervisor that was starting, or stopping after an interrupt.

**Fix.** `down` waits too, for at most its `--timeout`. The `down` that the supervisor starts itself does not wait, and
neither does `down --discard-state`. All 21 points now pass.

**Test.** `planned_stop_test.test_down_waits_for_an_interrupted_up`.

**Cost.** During a start, `down` takes up to twice its timeout.
