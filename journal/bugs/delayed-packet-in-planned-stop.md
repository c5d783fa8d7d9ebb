# A packet that left between `save` and the stop had no holder

- **Found by:** an independent model-run test of the clients' records, at 122c68b.
- **Symptom:** A gateway was cut off during `save`, and got its outcomes while the cluster was paused. After the restore, the look-up proved "nobody"
  for those packets, or named the next holder.
- **Cause:** A paused partition has no batch for `packets_delayed`, so the delay ended with the save. The planned stop counts as covered.
- **Fix:** A delay that may have lasted until a save lasts until the restored cluster's start.
- **Test:** `PortLookupTest.DelayAtASaveLastsThroughThePlannedStop`.
- **Cost:** Status 3 during such a stop, for the ports whose lease ended during the delay.
