# A retransmission with other bytes reached the receiver

- **Found:** An independent model-run test of the network functions. A harmless segment that was lost behind
  the detector, or had a low TTL, hid a signature at its positions.
- **Cause:** Delivered bytes were not kept, and a conflict dropped nothing.
- **Fix:** If a drop rule depends on TCP payload, `UnacknowledgedBytes` keeps the data until its
  acknowledgement, and a contradicting segment is dropped as `stream_overlap`. Hashes of segments were
  rejected, because honest senders cut retransmissions anew.
- **Test:** `IdsDropTest.OnlyTheFirstBytesForAPositionPass`, and
  `HonestRetransmissionsPassAndAcknowledgementsFreeTheCopies` for false drops. Both scripts pass on real
  processes.
- **Cost:** With such a rule, all payload within `stream_depth` is replicated, and takes a second quota of
  `max_buffer_bytes`. Rule sets that only alert pay nothing, and a decoy can still hide an alert from them.
