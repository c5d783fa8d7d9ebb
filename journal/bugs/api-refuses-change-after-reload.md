# The API refuses a change by the chain before its own reload

**Found by** an independent model-run test of the connectors.

**Symptom.** For up to a second after `PUT /config`, a change got status 400, such as "the chain has no scan_detector".

**Cause.** Changes used the description that the process polls once per second.

**Fix.** Before it refuses a change, the process looks the cluster up, and tries again if the configuration has changed.

**Test.** `api_test.test_change_may_use_a_function_of_the_reload_that_was_just_answered`.

**Cost.** One look-up per refused change.
