# `events` prints records twice after `recover` and a takeover

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 113 to 151 releases of blocks appeared twice.

**Cause.** Directories were read one after another, and the standby's `cluster_start` cleared the filter of repeats.

**Fix.** A takeover starts a file. Files are read in the order of their start, with one filter per cluster. That needs collectors'
clocks that differ by less than the 2 s of a takeover.

**Test.** `PortLookupTest.EventThatAStandbyGotAgainAfterARecoveryIsListedOnce`.

**Cost.** The order of the output changes with several directories.
