# Splitting a captured TCP segment invalidated its checksum

**Found by:** an independent model-run test, from reading.

**Symptom:** A capture's valid TCP segment above 65,360 bytes became several with bad checksums. The IDS takes such
segments as unconfirmed, and `verify_checksums = true` skips them.

**Cause:** `segment_packet` copied the checksum to every part, on the assumption that it was an offloaded, unfinished one.

**Fix:** If the whole segment's checksum is valid, each part gets a valid one. Computing it always was rejected: a damaged
segment would become valid, and a flow with offloaded checksums would have both kinds, which the IDS takes as an evasion.

**Test:** `CaptureTest.SplitSegmentsHaveValidChecksumsOnlyIfTheWholeSegmentHad`, which fails without the fix.

**Cost:** Two more passes over such segments while a capture is read.
