# `status` says `unavailable` while every packet is forwarded

**Found by** independent model-run tests of the control plane and of recorded traffic.

**Symptom.** It said so for as long as a host was cut from etcd, and for moments during a drain.

**Cause.** Any partition without a reported leader or active instance counted as stopped.

**Fix.** The controller polls nodes that report to another, and believes a quorum of followers about their leader. A
gap in the reports counts after 1 s.

**What failed.** At first only a missing leader had that delay, and one of 257 answers during drains was still
`unavailable`. A new leader also reports no active instance at first.

**Test.** `ControlPlaneTest.SuccessorHearsAndKeepsTheNodesThatHaveLostEtcd`,
`ControlPlaneTest.PlannedTransfersShowNoOutage`,
`StatusJsonTest.PartitionWithoutAReportedLeaderIsUnavailableOnlyAfterASecond`. Both original scripts pass on real
processes.

**Cost.** A real outage without a lost majority shows as `degraded` for its first second.
