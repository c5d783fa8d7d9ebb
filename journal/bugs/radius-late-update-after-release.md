# A late Interim-Update undid `subscriber release`

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** The next holder got the released identity.
- **Cause:** The release kept no time.
- **Fix:** The history keeps it, also for sessions that have not been reported yet.
- **Test:** `RequestOrderTest.OnlyAnUpdateFromAfterAReleaseRestoresTheIdentity`.
- **Rerun:** The script passes.
- **Cost:** A release takes a session row for 10 minutes.
