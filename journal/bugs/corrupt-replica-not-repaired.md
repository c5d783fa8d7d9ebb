# A corrupt replica went unnoticed or unrepaired

- **Found by:** reading the code.
- **Symptom:** With one of five replicas dead, a corrupt one was only logged. Damage to uncollected events, outcomes or
  logged shard results was not found.
- **Cause:** A repair needed the digests of all voters, and digests covered only tables and positions.
- **Fix:** A majority against one replica is enough. Those buffers are hashed like pages, within the same bound per
  step.
- **Test:** `DivergenceTest.RepairsOneOfFiveReplicasWhileAnotherIsDead`,
  `PartitionStateTest.DigestCoversEventsAndOutcomes`, `ShardStateTest.DigestCoversTheResultLog`.
- **Rerun:** There is no script.
- **Cost:** A pass takes longer while events are uncollected. Speed not measured.
