# `events` prints records twice after `recover` and a takeover

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 113 to 151 releases of blocks appeared twice.

**Cause.** Directories were read one after another, and the standby's `cluster_start` cleared the filter of repeats.

**Fix.** A takeover starts a file. Files are read in the order of their first events, with one filter per cluster.
The first version used the collectors' clocks, and an independent model-run test of it showed the repeats again with a slow one.
Another such test showed them for a collector that returns for the recovery: its file starts with events from before the standby's first.
A file whose coverage shows a new generation therefore counts from its `partition_recovered` event.

**Test.** `PortLookupTest.EventThatAStandbyGotAgainAfterARecoveryIsListedOnce` and `EventThatAReturningCollectorGotAgain*`.

**Cost.** The order of the output changes with several directories.
