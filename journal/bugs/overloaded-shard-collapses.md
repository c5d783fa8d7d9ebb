# An overloaded shard passes a fifth of its packets

**Found by** a simulated overload, in the work on [starved nodes](../starved-nodes.md).

**Symptom.** With four fifths of the CPU time that its voters needed, 20 to 32% of the packets passed, and elections followed.

**Cause.** A busy node reads heartbeats first, so they showed no queue and kept their rate. Each wait then added input: queries, notices, Raft's probes every 20 ms, and finally votes that timed out after 40 ms in a queue of seconds.

**Fix.** Those [follow the delay of the connection's probes](../bounded-timeouts.md). About 90% of the packets now pass.

**Test.** `SaturationTest.ShardWithFourFifthsOfItsCpuTimeCarriesTwoThirdsOfThePackets`.

**Cost.** While a connection's probes wait for over 20 ms, the failure of its peer takes 100 to 500 ms to detect, instead of 50.
