# A delay in any partition made every handover unknown

- **Found by:** occasional failures of `port_record_test`.
- **Symptom:** A port look-up exited 3 after a handover, although only another partition had a delay, and no packet was between subscribers.
- **Cause:** The fix for [delayed packets between subscribers](hairpin-delay-proves-nobody.md) counted every `packets_delayed` event,
  because none said which packets had waited.
- **Fix:** The event has `second_pass`. Each edge session replicates the end of its last run with a second pass, so a new leader knows it
  too. A look-up counts another partition's event unless that field is false.
- **Test:** `PortLookupTest.DelayOfAnotherPartitionCountsOnlyWithASecondPass` and `SecondPassDelayTest`. `HandoverTest` derives its
  expected status by the new rule.
- **Cost:** 1 B per run in the log, and 8 B per edge session. Speed not measured.
