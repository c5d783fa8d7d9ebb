# `events` prints records twice after `recover` and a takeover

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 113 to 151 releases of blocks appeared twice.

**Cause.** Directories were read one after another, and the standby's `cluster_start` cleared the filter of repeats.

**Fix.** A takeover starts a file. Files are read in the order of their first events, with one filter per cluster.
The first version used the collectors' clocks, and an independent model-run test of it showed the repeats again with a slow one.

**Test.** `PortLookupTest.EventThatAStandbyGotAgainAfterARecoveryIsListedOnce`.

**Cost.** The order of the output changes with several directories.
