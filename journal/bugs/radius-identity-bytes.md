# Identities that are not UTF-8 became equal

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** Two Latin-1 names had one identity.
- **Cause:** JSON output replaced invalid bytes.
- **Fix:** Such a value is escaped, and a second field has its bytes.
- **Test:** `AccountingRequestTest.KeepsTheBytesOfAnIdentityThatIsNotUtf8`.
- **Rerun:** The script passes.
- **Cost:** None.
