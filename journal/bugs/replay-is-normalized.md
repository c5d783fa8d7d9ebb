# A replay into a live cluster lost packets

- **Symptom:** A capture with only the client's packets had 1 of 401 forwarded.
- **Cause:** The IDS chose its mode by the cluster's clock, and a capture retransmits nothing that the normalizer drops.
- **Fix:** The replayer marks its records, and the mode follows `Packet::is_replayed`. A replayed segment on the ports of a live
  connection makes that a midstream one, since its bytes take positions without being compared.
- **Test:** `AlertFloodTest`, and `IdsNormalizeSettingTest.AReplayedCaptureIsPassiveBesideLiveTraffic`.
- **Cost:** One unused bit of a record and of a descriptor.
