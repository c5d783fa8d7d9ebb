# A clock step of under 50 ms proves that nobody had a port

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** After the hosts' clocks stepped back by 45 ms, the first packet of each lease had status 1.

**Cause.** Stamp time can be 50 ms ahead without a report, and the look-up had a margin only after a lease. In the other direction, an unreported offset and an unreported
delay could add up to twice that margin.

**Fix.** The status is 3 within 50 ms before another holder's lease, and for a free port within 50 ms of the end of a run of the log. That also corrects existing archives.
The store reports stamp time that is 5 ms behind. A report counts back to a gap that can hide the previous one, and its margin includes the decay between two reports.

**Test.** `ClockOffsetLookupTest`, `PortLookupTest.PacketMayLeaveJustBeforeTheStampOfItsLease` and `ClockOffsetAfterAGapMayHaveLastedSinceTheGap`, `ClockTest.ReportsASmallForwardStepOfAllHosts`.

**Cost.** Those 50 ms are undetermined without any fault. A forward step of under 10 ms has no report in the half second before the store adopts it, which matters only to a packet
that also waits for over 40 ms.
