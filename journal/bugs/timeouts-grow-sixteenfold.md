# No failover limit holds on a busy machine

**Found by** a model-run review of the rules for [starved nodes](../starved-nodes.md).

**Symptom.** A node that waited over 5 ms for a CPU had timeouts of up to 16 times their length. A leader with an overloaded uplink then delayed packets by 2 to 6 s, and a second one within a minute kept its partitions.

**Cause.** The dilation of time multiplied three other factors. Any descheduled node suppressed the verdict of congestion, and a follower blamed one peer per minute.

**Fix.** [One bound for the timeout, and verdicts by comparison](../bounded-timeouts.md).

**Test.** `UniformLoadTest`, `PeerMonitorTest.WrongSuspicionsAndLocalStallsTogetherKeepTheTimeoutWithinItsLimit`, and two cases of `OverloadedLinkTest`.

**Cost.** A node that gets no CPU for 500 ms is failed over, however busy its machine is.
