# A lasting delay fills the archive, and slows every look-up

**Found by** an independent model-run test at the system's limits.

**Symptom.** While packets took over 50 ms, which is normal on many machines, each partition wrote 11 `packets_delayed` records per second. After 80 s with 600 partitions, a look-up took 2.7 s.

**Cause.** A report covered only the past 100 ms.

**Fix.** Once reports have followed each other for 5 s, each also covers an eighth of the further time in advance, up to 5 s. The format and its readers are unchanged.

**Test.** `EventLogTest.FewReportsCoverALastingDelay`.

**Cost.** During such a delay and up to 5 s after it, a look-up within 5 s of a change of holder is undetermined. A partition still writes up to 35,000 reports per day, and a look-up of a long range reads them all.
