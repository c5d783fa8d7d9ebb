# A repeated `up` is refused after an interrupted one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** At 13 of 40 points of interruption, the next `up` said that a cluster was running.

**Cause.** The interrupted supervisor still held its lock while it stopped or saved. One whose command died just
before it was ready kept running.

**Fix.** A supervisor holds a second lock until it has reported readiness, and the next `up` waits for that. If the
report fails, it saves and stops first.

**Test.** `planned_stop_test.test_up_is_repeated_after_an_interrupt_that_followed_the_mark`.

**Cost.** Of two simultaneous `up` commands, the second is refused only once the first is ready.
