# Active and standby instances stay on one host

**Found by** an independent model-run test of the control plane.

**Symptom.** After a rack's drain and restart, both instances of every partition were on one host, beside spares on
another.

**Cause.** Instances were exchanged only to follow leaders, and standbys avoided only domains.

**Fix.** A segment whose instances share a domain or a host exchanges one for a spare elsewhere. Within one domain, a
standby avoids the host of the active instance.

**Test.** `HostPlacementTest.InstancesOfOneHostExchangeOneForASpareOfAnotherHostOrDomain`. The original script passes
on real processes.

**Cost.** One more planned move after such a restart.
