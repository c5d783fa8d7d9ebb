# A repeated Accounting-On ended later sessions

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Without Event-Timestamp, a session that started between an Accounting-On and its repetition lost its identity.
- **Cause:** A repetition had to have exactly the same event time, which then derives from its arrival.
- **Fix:** A reset whose Acct-Delay-Time dates it under one second after the client's last one is its repetition.
- **Open:** Without a positive Acct-Delay-Time, a client that restarts twice sends the same datagram at the same time. Ignoring it would
  name a person who has left, so the identity is unknown until the next Interim-Update. `ClientResetKnownIssueTest` shows it.
- **Test:** `ClientResetTest.RepetitionWithADelaySparesALaterSession`.
- **Cost:** None.
