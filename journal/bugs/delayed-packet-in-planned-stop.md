# A packet that left between `save` and the stop had no holder

- **Found by:** an independent model-run test of the clients' records, at 122c68b.
- **Symptom:** A gateway was cut off during `save`, and got its outcomes while the cluster was paused. After the restore, the look-up proved "nobody"
  for those packets, or named the next holder.
- **Cause:** A paused partition has no batch for `packets_delayed`, so the delay ended with the save. The planned stop counts as covered.
- **Fix:** A delay that may have lasted until a save lasts until the restored cluster's start.
- **Open:** An independent model-run test of d8f7f04 found that a paused gateway still sends its packets after the restore, or during the stop if its pause had
  exceeded `--edge-timeout` at the save. The files then equal those of a gateway that never continues, so only the gateway can prevent the wrong answer, by dropping
  those packets. That was [rejected](paused-gateway-outlasts-delay-report.md) as incomplete, and not tried again. `PortLookupKnownIssueTest.PacketOfAGateway*` shows it.
- **Test:** `PortLookupTest.DelayAtASaveLastsThroughThePlannedStop`.
- **Cost:** Status 3 during such a stop, for the ports whose lease ended during the delay.
