# A lost route counted as a crash of a function

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** With the route to both instances gone, `status` said that they had crashed, and the partition was
  suspended.
- **Cause:** Any failed connection within 60 s counted as an answer of the instance's host: a local routing error, an
  ICMP error, or the reset after a reboot.
- **Fix:** An instance whose host answers nothing for 300 ms is no longer a suspect. A pause of the process still looks
  like a hang, because its host answers; the suspension ends when it resumes.
- **Test:** `FalseAlarmTest.ConnectionErrorsAfterACutAreNoCrashes`.
- **Rerun:** The script passes.
- **Cost:** A crash that coincides with a cut is not counted.
