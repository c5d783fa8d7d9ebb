# Shards get their fallback replicas one after another

**Found by** the simulator, with seeds 320011333 and 320013865 at 9c0a77c.

**Symptom.** With three functions in a segment that was cut from all replicas, traffic waited for over 5 s.

**Cause.** A batch uses its shards in turn, and the controller helped only the one that an instance waited for.

**Fix.** Once that shard has a failed link, the controller has all shards of the segment check their links to the
instance, and moves them together. That left the segments in turn (seed 350002799 at 040129f), because a later one gets no
batch. So it also moves each shard whose leader is cut off from all of a stalled partition's instances of that segment.

**Test.** `ControlPlaneTest.ShardsOfOneSegmentGetTheirFallbackReplicasTogether` and
`LongChainTest.ControllerMovesTheShardsOfALongChainWithinFiveSeconds`.

**Cost.** A shard can be copied before any batch needs it.
