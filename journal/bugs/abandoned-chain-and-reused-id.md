# A chain is activated and then abandoned; a reused function ID meets a stale replica

**Found by** a model-run review of the design, on paper. Neither was seen in a cluster.

**Symptom.** A partition would wait for shards that a successor has freed. Or a store node that missed a function's
removal would bring its replica into a later function with the same ID.

**Cause.** A controller activated a chain once the store nodes that it heard had its description, which its successor
could miss. A returning ID started at the generation that it had before.

**Fix.** A chain changes only once a quorum of the first partition keeps the description. A successor reads that quorum
before it starts its [epoch](standby-controller-restores-fork.md), and again once the quorum refuses older commands; a
description that arrived in between is adopted. Removing a shard raises its generation.

**Tests.** `ControlPlaneTest.ChangeThatIsPublishedWhileTheSuccessorStartsItsEpochStands`,
`ControllerTest.ShardWithAReusedIdIgnoresTheReplicaOfANodeThatMissedItsRemoval` and
`ChainChangeTest.AddedShardOfALaterGenerationServesEachOperationOnce`.

**Cost.** No reload reaches any partition while the first has no quorum. A shard with a reused ID makes each partition
load its caches once. The description keeps one entry per removed shard.
