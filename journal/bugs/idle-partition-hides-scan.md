# A scan of silent targets waited for its partition's next packet

- **Found by:** six traffic models, after the fix of [scan-store-stall-blocks-subscriber.md](scan-store-stall-blocks-subscriber.md).
- **Symptom:** A burst into an otherwise idle partition was neither reported nor blocked.
- **Cause:** An idle partition and a stalled one had the same records.
- **Fix:** The leader stamps ticks that carry a watermark. It advances only by the time in which every gateway answered probes and had no
  packet in flight, and not while a loss is unreported, or a gateway has stopped since the last packet.
  The detector treats it as a packet without a delay.
- **Rejected:** A record with a sequence number would have counted as a packet in `status`. Records from the gateways would have made
  each stall of an idle partition a reported delay.
- **Test:** `IdleScanTest` and `ScanWithdrawalTest.IdlePartitionReportsAScanWithoutAPacket`. The traffic models send no extra packet any more.
- **Cost:** Such a scan is reported about 2 s later than at 2b51db1. Each watermark is a batch: one per 800 ms at first, and ever fewer.
  A tick can have a body of 8 bytes.
- **Open:** The traffic of `replay` on a live clock gets no watermark, because its verifier sees no ticks (`IdleScanKnownIssueTest`).
