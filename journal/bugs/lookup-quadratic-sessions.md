# A look-up's time grows with the square of an address's sessions

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** It took 14 s for 8,000 sessions. A line that reconnects every 30 s has 86,000 in a month.

**Cause.** Each session was compared with every request, each claim with every request, each lease with every claim, and each session ID with every file.

**Fix.** Trees of the requests' extreme times prune each search (`request_index.h`), and hash tables find the groups with compatible attributes. A file's index is searched only for the
session IDs of its time. Records are parsed on several CPUs.

**Test.** `ManySessionsTest`, whose five patterns would each need hours with a quadratic search.

**Cost.** None.
