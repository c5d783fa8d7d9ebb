# Shed replies got innocent hosts blocked as scanners

**Found by:** independent model-run tests of the gateway and of recorded traffic.

**Symptom:** Under an overload, up to 96% of the replies to admitted attempts were shed, and the scan detector blocked their
subscriber, or a remote /64, for 300 s.

**Cause:** The exemption for replies was a counter per local port. Any inbound packet of a download used it up, outbound
replies had none, and a gateway that had not seen the attempt had none either.

**Fix:** In 872e4e5, a flow's first packet after a silence is ranked only by its subscriber's other such packets, in either
direction and at any gateway. And an edge reports every loss to the partition, whose stamps carry that flag, so that the
detector takes no timeout of that time as evidence.

**Test:** `LoadShedderTest.AdmitsRepliesThatShareThePortOfAShedDownloadAndPassedAnotherEdge`,
`ScanWithdrawalTest.TimeoutsAreNoEvidenceWhileAnEdgeLosesPackets`, and `test_default_shedding_spares_bystanders_and_replies`
on real processes.

**Rerun:** At fc1c1fc, the reproducer's three variants got 3,600 of 3,600 replies, and the one with a flood of unmapped
ports 201 of 201. None had a scan event.

**Starved of CPU time:** With all processes on one or two CPUs, the variant with two gateways still lost 0 to 100% of its replies.
The allowed load was so low that even their rank was shed. The first packets of flows now have a reserve of 0.5% of a CPU, whatever their
rank (`LoadShedderTest.AdmitsRepliesWhileThePartitionIsStarvedOfCpuTime`). It has a bound, because a gateway that has not seen the
attempt cannot tell its reply from a flood's first packet. On two CPUs the reproducer then got 3,600 of 3,600 replies. On one CPU of a busy machine
it shows nothing, before and after: no query leaves the backlog within the run.

**Cost:** 1 MiB per gateway thread, and a flag in each ingress header. While a partition loses packets, timeouts there
convict no scanner.
