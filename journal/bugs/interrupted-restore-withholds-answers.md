# An interrupted restore makes look-ups undetermined

**Found by** an independent model-run test of the new restore and look-ups.

**Symptom.** After a power cut during `init --state-dir`, port look-ups of the whole earlier archive had status 3, and open sessions lost their names.

**Cause.** The recovery reported a delay since 1970, because a restored partition has no progress record at first. And a look-up took only generation 0 for a cluster's start.

**Fix.** Without a progress record, the delay starts at the first packet or the state's time. A first generation that keeps exactly the saved position also starts the cluster.

**Test.** `ProgressStateTest.RecoveryBeforeTheFirstProgressRecordLosesNothingEarlier`. For the start of a cluster, `PortLookupTest.LogContinuesThroughARestoreOnlyIfItsFirstGenerationKeepsTheSavedPosition`.

**Cost.** None.
