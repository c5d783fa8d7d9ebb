# `status` stayed `healthy` while a gateway held packets for slow disks

**Found by** a review of the change that holds packets at the gateway.

**Symptom.** Flushes of under 2 s delayed new subscribers without any problem in `status`.

**Cause.** The gateway's delays end at a packet's outcome, and the disk alarm starts at 2 s.

**Fix.** The gateway reports `flush_wait_ms`, which is a problem from 300 ms on, as any other wait.

**Test.** `UnflushedPacketTest`, and `StatusJsonTest.GatewayWhosePacketsWaitOrAreShedIsAProblem`.

**Cost.** None.
