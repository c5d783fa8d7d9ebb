# After an upgrade, any client's Accounting-On ends the restored identities

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The look-up had no identity after another packet gateway's Accounting-On.
- **Cause:** 2b51db1 did not save a session's client.
- **Fix:** None is possible: the saved row is the same for both clients. Ignoring the request would name a person who
  has left if it is the session's own client, so the identity is unknown. The session's next Interim-Update restores it,
  and its flows and plan continue.
- **Test:** `ImportedSessionKnownIssueTest`,
  `ImportedSessionTest.UpdateAfterAnAccountingOnRestoresTheIdentityAndKeepsTheFlows`.
- **Rerun:** The script still shows it.
- **Cost:** None.
