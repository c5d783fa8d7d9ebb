# A lost route counted as a crash of a function

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** With the route to both instances gone, `status` said that they had crashed, and the partition was
  suspended.
- **Cause:** Any failed connection within 60 s counted as an answer of the instance's host: a local routing error, an
  ICMP error, or the reset after a reboot.
- **Fix:** An instance whose host answers nothing for 300 ms is no longer a suspect.
- **What failed:** With that fix alone, the script failed 2 of 3 runs. Without a route TCP transmits nothing, so it
  counts nothing as unacknowledged, and that looked like a host that acknowledges for a hung process. Unsent output that
  fits the peer's window now counts as unacknowledged.
- **Test:** `FalseAlarmTest.ConnectionErrorsAfterACutAreNoCrashes` and
  `StreamStatusTest.OutputThatTheOwnKernelHoldsIsNotAcknowledged`.
- **Rerun:** The script passes 10 of 10 runs.
- **Cost:** A crash that coincides with a cut is not counted.
