# A waiting detection ignored a reload

- **Found by:** a model's reading of the scan detector.
- **Symptom:** A detection waited for its partition's next packet, and a reload put the source on the allowlist or selected
  alert mode. A `scan` event then said `blocked`, and `blocks` listed the source. Its packets passed. After a reload from alert mode,
  the source was not blocked.
- **Cause:** The confirmation used the rule that the last failure had stored.
- **Fix:** Both operations that confirm carry the current enforcement, which cancels the detection or selects its kind of block.
- **Test:** `ScanWithdrawalTest.WaitingDetectionFollowsAReloadOfTheAllowlistOrTheMode`.
- **Cost:** 8 B per `ReviewBlock`.
