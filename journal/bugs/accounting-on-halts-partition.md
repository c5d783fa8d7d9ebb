# One Accounting-On halted a large partition

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With 50,000 sessions, the partition's packets waited 1.5 s. With 300,000 that had flows, its result exceeded 240 MiB. The
  partition halted, and halted again after `recover`.
- **Cause:** One record ended every session, with up to three events each.
- **Fix:** The sessions form 16,384 groups by a hash of their address. A record visits groups until it has 256 rows, and asks the listener
  for a follow-up with the next group. The response follows the last one. If the listener fails, the client's repetition starts again. A
  session that was first reported after the reset is spared. Timers were rejected: after a stall, all of them would run in one record.
- **Test:** `ClientResetTest.NoRecordEndsMoreThanAFewHundredSessions` and `FollowUpSparesASessionThatStartedMeanwhile`.
- **Rerun:** With 300,000 sessions and flows on three shared CPUs, the response takes 24 s, and no packet waits over 70 ms.
- **Cost:** Two bytes in each report and follow-up, and one commit for each group of rows. An identity that ends over 500 ms after the reset
  has `late_since`.
