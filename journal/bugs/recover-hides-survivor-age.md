# `recover` promises a small loss for an old replica

**Found by** independent model-run tests of the core and of the operator's tools.

**Symptom.** It said that it loses "the last packets", and lost the 1,001 NAT mappings of 10 s.

**Cause.** The [first fix](recover-from-removed-replica.md) took the lag from one controller's memory of a node's
silence. It was zero after a failover, and for a node that was cut only from its peers.

**Fix.** `recover` prints the stamp time of the survivor's own state, and never claims a bound on the loss. **Still
open:** a replica that was replaced while etcd was unreachable is used without `--accept-outdated-state` if that
controller dies too. No process that is left can tell it from a member that was cut off. Recording the replacement
first would stop all repairs while etcd is down, and was not built.

**Test.** `SurvivorTest.NewControllerKnowsTheTimeOfItsState`.

**Cost.** Eight bytes in the report of each replica.
