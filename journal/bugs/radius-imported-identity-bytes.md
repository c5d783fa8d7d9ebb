# After an upgrade, an Interim-Update ended a session whose identity is not UTF-8

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** 24 of 24 such sessions lost their mappings or their identity.
- **Cause:** 2b51db1 saved U+FFFD for those bytes, so the exact value looked like another person.
- **Fix:** An imported value with U+FFFD matches any report, and the report's value replaces it.
- **Test:** `ImportedSessionTest.UpdateCorrectsAnIdentityWithAReplacementCharacter`.
- **Rerun:** All 72 sessions keep their mapping and get their plan. The script still counts the 24, because it expects
  the look-up to keep U+FFFD. It passes if it accepts the exact value.
- **Cost:** Such a session starts a new lease at its first report.
