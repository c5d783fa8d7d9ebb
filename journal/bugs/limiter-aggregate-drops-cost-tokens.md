# An aggregate's drops cost a subscriber its tokens at a change of plan

- **Found:** An independent model-run test of the network functions. After an aggregate had dropped 985 of 1,000
  packets, `set-plan` gave the subscriber a plan without one, and none of its next 500 packets passed.
- **Cause:** Under an aggregate the shard has the subscriber's bucket, and the partition a lower bound that is charged
  for every packet. Any change of plan or limit continued from that lower bound.
- **Fix:** The shard keeps the bucket until the lower bound is full, which proves both equal. The partition posts
  each new limit with its time, and a plan without an aggregate is decided in the shard meanwhile. A bucket
  moves between shards with a call and a post.
- **On the way:** a refund to the lower bound is impossible, since no result reaches the process phase. One shard for all
  aggregates would be exact, and would make `shards` useless.
- **Second fix:** The packets of one round trip after a move between two shards' aggregates still saw only the lower bound. The new
  shard now leaves those to the complete phase, which has the exported bucket, and deducts them from the import. Passing them on
  credit would have exceeded the burst of a subscriber whose bucket was really empty.
- **Test:** `LimiterPlanChangeTest` and `RateLimiterModelTest.SubscriberBucketsAreExactAcrossMovesBetweenKindsOfPlan`.
  The script passes on real processes.
- **Cost:** 8 B more per operation. A shard keeps the bucket of a subscriber with drops for the idle timeout. Packets that it
  decides after the change count in the `aggregate_` tables.
  The second fix appends one table to the partition and one to the shard. During a move, up to one burst of excess packets holds
  aggregate tokens until its refund.
