# An exception in a shared operation was silent

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** Posted updates were missing, with no event, log line or drop.
- **Cause:** `ShardExecutor` discarded the exceptions of operation and expiry handlers.
- **Fix:** It counts them and keeps the first message, as replicated state. The next reply carries both, and the
  instance adds a `function_error` event to the batch's result, so it is published once. The packet is not dropped,
  because a posted operation can run after its verdict.
- **Test:** `FunctionErrorTest.CostsAtMostItsPacketAndIsReported`, cases 6 to 8.
- **Rerun:** The script passes.
- **Cost:** 12 bytes per shard reply.
