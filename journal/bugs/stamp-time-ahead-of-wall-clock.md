# A lease starts after its first packet has left

**Found by** an independent model-run test of the event archive.

**Symptom.** On a loaded host, stamp time was up to 267 µs ahead of the wall clock. A look-up for the departure of a
lease's first packet then proved "nobody".

**Cause.** A store node subtracted the monotonic time of its poll from a later reading of the wall clock, so any time
between the two advanced its clock.

**Fix.** It reads the monotonic clock after the wall clock, so the error can only set stamps back. A margin before each
lease was rejected: the time of a query comes from another host's clock, whose error the files cannot know.

**Test.** `HostClocksTest.DeschedulingDuringAMeasurementNeverAdvancesTheClock`.

**Cost.** None.
