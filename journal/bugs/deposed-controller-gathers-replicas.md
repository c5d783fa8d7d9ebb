# A controller that lost etcd gathers a majority on its own host

**Found by** an independent model-run test of the control plane.

**Symptom.** The host of the elected controller lost etcd. Its restart then cost three partitions their majority.

**Cause.** The other hosts reported to the successor, so the old controller took them for dead, and replaced healthy
voters by local spares. Its local nodes obeyed.

**Fix.** A group never trades a voter that its leader reports as caught up for a higher `FailureRisk`. Controllers
poll the voters that do not report to them, so the old one learns of the new
[epoch](standby-controller-restores-fork.md) and stops, and store nodes refuse its commands.

**What failed.** A message that makes a node change its controller was rejected on paper: a late one would leave a
quorum reporting to a dead controller.

**Test.** `ControlPlaneTest.ControllerThatHearsOneHostMovesNoMajorityOntoIt`, and `ControlOracle` in every simulated
run. The original script passes on real processes.

**Cost.** Four polls per second for each voter that is silent or has lost etcd.
