# A repeated Stop without an address ended the reconnect

- **Found by:** an independent model-run test of 46e4bda.
- **Symptom:** The Stop was applied, and then repeated. A reconnect with the same ID lost its identity, plan and mappings.
- **Cause:** The repetition ended no session, so the listener took it for a Stop that had overtaken its Start.
- **Fix:** The partition that has applied a Stop confirms that to the listener for each copy of the next 30 s.
- **Test:** `OvertakingStopTest.RepetitionsOfAnAppliedStopSpareAnUndatedReconnect`.
- **Cost:** Without timestamps, the overtaking Stop of a second session with the same ID, identity and length counts as such a copy.
