# A planned gateway stop hides scans for 10 s

**Found by** an independent model-run test of the gateway's loss and delay reports.

**Symptom.** An idle second gateway was stopped with SIGTERM. Three of five scans through the other gateway were never reported.

**Cause.** Since 52b35ee a leader takes every gateway that stops answering for a crashed one.

**Fix.** A gateway that has finished its packets, and has had no input since 1 s before its stop, tells its leaders by clearing
`is_gateway`. With input, routers still send to it, so the stop remains a loss. The next new gateway causes one loss report, because
answers may have been lost during a restart.

**Test.** `EdgeCrashTest.LosslessStopExcusesNoScan` and `RestartAfterALosslessStopReportsALoss`.

**Cost.** Answers that a static route sends to an idle gateway after its stop are excused only when a gateway starts. The stop
still counts as a crash if its one datagram is lost, or for a leader that is elected within 10 s of the gateway's last record.
