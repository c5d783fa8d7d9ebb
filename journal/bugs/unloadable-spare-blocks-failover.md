# An instance that cannot load the configuration is preferred to a spare

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a failover, every partition waited for good beside an idle spare.

**Cause.** An instance was excluded only if it had loaded no version at all. A freed one had an earlier version.

**Fix.** An error for the current version excludes it too, also in autoscaling and in the check of `drain`.

**Test.** `ControllerTest.FreedInstanceThatCannotLoadTheConfigurationYieldsToASpare`. The original script passes on
real processes.

**Cost.** None.
