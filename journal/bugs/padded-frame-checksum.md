# A padded frame's checksum was corrupted

**Found by:** an independent model-run test of the gateway.

**Symptom:** With `xdp-ethernet`, one short packet in 65,536 reached its receiver with a wrong checksum.

**Cause:** The test for an unfinished checksum took the frame's size, with its padding, as the packet's.

**Fix:** Frames of every mode are trimmed to the IP length first.

**Test:** `FinishOffloadsTest.KeepsEveryValidChecksumOfAPaddedFrame`.

**Rerun:** The reproducer passes.

**Cost:** None known; speed not measured.
