# A planned gateway stop hides scans for 10 s

**Found by** an independent model-run test of the gateway's loss and delay reports.

**Symptom.** An idle second gateway was stopped with SIGTERM. Three of five scans through the other gateway were never reported.

**Cause.** Since 52b35ee a leader takes every gateway that stops answering for a crashed one.

**Fix.** A gateway that has finished its packets, and has had no input since 1 s before its stop, tells its leaders by taking the role
of a client. It repeats that until each has replicated it, for at most 1 s: a first version sent one datagram, whose loss or a later
election made the stop a crash. With input, routers still send to it, so the stop remains a loss. The next new gateway causes one loss report, because
answers may have been lost during a restart.

**Test.** `EdgeCrashTest.LosslessStopExcusesNoScan`, `RestartAfterALosslessStopReportsALoss`,
`StopWhoseFirstDatagramIsLostExcusesNoScan` and `FailoverAfterALosslessStopExcusesNoScan`.

**Cost.** Answers that a static route sends to an idle gateway after its stop are excused only when a gateway starts.
