# TUN lost or cut again TCP segments below 8 bytes

**Found by:** an independent model-run test of the gateway.

**Symptom:** Consecutive segments of 2 bytes were lost, and 7+7+7 became 8+8+5.

**Cause:** The gateway joined them, and Linux cuts no smaller than 8 bytes.

**Fix:** Such segments are not joined.

**Test:** `OffloadTest.JoinsNoTcpSegmentsThatTheKernelWouldCutElsewhere`.

**Rerun:** The reproducer passes.

**Cost:** None known; speed not measured.
