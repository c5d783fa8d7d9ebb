# Two-way traffic between subscribers hid scans after one short pause

- **Found by:** an independent model-run test of the gateway's fixes.
- **Symptom:** After a pause of 1 s, no scan by timeouts was reported for as long as two subscribers exchanged packets.
- **Cause:** A regression of 71a39a8. A reply inherited its request's wait, and then counted as a late request with that wait. Each
  packet renewed and raised the partition's delay.
- **Fix:** A reply inherits only the time that its request spent in its own second pass, which the gateway measures.
- **Test:** `HairpinReplyDelaysTest.TwoWayTrafficDoesNotRenewAWait`.
- **Rerun:** The reproducer reports 3 of 3 scans instead of none. That of 71a39a8 still loses no reply.
- **Cost:** None.
