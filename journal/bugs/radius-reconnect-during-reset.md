# A reconnect during an Accounting-On lost its identity

- **Found by:** an independent model-run test of 3581e27.
- **Symptom:** Without Event-Timestamp, or after a step of the client's clock, a user who reconnected with the same ID and address
  before the Accounting-On was answered had no identity. And a session survived the reset, and was named by the look-up, if an
  earlier Interim-Update was repeated unchanged in that time.
- **Cause:** The reset ends the sessions group by group. A Start that preceded its group's record counted as a repetition of the
  previous session's Start, and the reset then ended that session.
- **Fix:** A partition stores an incomplete reset, and applies it to an address before any further report of that client.
- **Test:** `LocalListenerTest.test_reconnect_during_an_accounting_on_keeps_its_identity`.
- **Cost:** 48 bytes for each incomplete reset.
