# A reload postponed a scan report

- **Found by:** an independent model-run test of 57023be.
- **Symptom:** After `attempt_timeout` was raised in an idle partition, a scan was reported only at its next attempt. A regression of b8ca697.
- **Cause:** The packet that ends an idle time resumes the postponed reviews. Under the new setting the partition was not idle yet.
- **Fix:** A reload resumes them too, so they are scheduled under the new setting.
- **Rejected:** Resuming them after every gap of 1 s would confirm a block at the first of several late answers.
- **The same mistake:** An attempt's time was its deadline less the current `attempt_timeout`. After a reload to a shorter one, pending attempts
  seemed newer than the loss of their answers, and blocked their source. The time is now at most the end of the second of the last transmission.
- **Test:** `ScanWithdrawalTest.LongerAttemptTimeoutInAnIdlePartitionPostponesNoReview` and `LossExcusesAnAttemptThatIsPendingWhenItsTimeoutIsShortened`.
- **Cost:** One review per waiting source at a reload of an idle partition.
