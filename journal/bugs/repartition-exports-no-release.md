# A restore into another number of partitions exports no release

**Found by** an independent model-run test at the system's limits.

**Symptom.** Every lease of the set stayed open at the receiver, and its block later got a second allocation: 945 blocks with two holders among 85,648 leases.

**Cause.** The migration ends the leases, and the NAT emits nothing for them. The sender derived releases only for an outdated set.

**Fix.** A change of the number counts as an empty restart of each saved partition (`parse_restores`).

**Test.** `LostLeasesTest.AnotherNumberOfPartitionsEndsEveryLeaseOnce`. The finder's script passes.

**Cost.** The export first reads the saved cluster's last 25 hours.
