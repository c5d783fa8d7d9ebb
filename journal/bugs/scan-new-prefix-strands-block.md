# A change of the subscriber prefixes stranded blocks

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a restore or reload, `state` listed a block that dropped nothing and that `unblock` could not
  find.
- **Cause:** The prefixes decide whether a shard or a partition holds a source, and nothing moved the rows.
- **Fix:** At the reload, a partition posts the blocks of former subscribers to the shards. A shard cannot send, so
  each subscriber's first attempt, command or release after the change fetches its block.
- **Test:** `ScanBlockTest.BlockFollowsAnAddressThatEntersAndLeavesTheSubscriberPrefixes` and
  `UnblockAndReleaseLiftTheBlockOfAFormerRemoteAddress`.
- **Rerun:** The script passes.
- **Cost:** One shard call per active subscriber after such a change. Failed targets below the threshold do not move.
