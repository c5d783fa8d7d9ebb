# etcd stays down if its address arrives late

**Found by** an independent model-run test of plain use.

**Symptom.** After a power cut with DHCP, no controller was elected.

**Cause.** Debian's unit starts after `network.target`, and does not restart after exit status 1.

**Fix.** The package has a drop-in for `etcd.service`. The controller and the store nodes also start after `time-sync.target`.

**Test.** `package_test` checks the drop-in. Real systemd has not run it.

**Cost.** None.
