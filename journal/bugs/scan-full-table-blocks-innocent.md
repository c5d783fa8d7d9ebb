# A full table makes the scan detector block an innocent host

**Found by** an independent model-run test of the system's limits.

**Symptom.** With `max_remote_flows` reached, a host with 600 answers and 120 failures was blocked.

**Cause.** An attempt without a row could get no answer, while a failure at an unmapped port needs no row. The tables of sources, services, UDP senders, UDP servers
and reviews, and the early removal of timed-out attempts, erred against the source too.

**Fix.** An attempt without a row is unknown. Each other table leaves the host of a missing row in one of 4,096 buckets (`UntrackedHosts`), and readers then assume that the row existed.
Treating every forgotten timeout as unknown was rejected on paper: a scanner that keeps the table 3/4 full, at 31,000 packets/s, would never be blocked again.
A late answer needs no flow row to withdraw its target, so it now does that.

**Test.** `ScanUntrackedTest` has a case per table, except that of the reviews.

**Cost.** A second operation per untracked attempt. While the flows are full, a source with many attempts to open ports gets only an alert.
