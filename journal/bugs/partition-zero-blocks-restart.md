# No group restarts while partition 0 lacks its disks

**Found by** an independent model-run test of durability.

**Symptom.** After a power cut two hosts of partition 0 stayed down. No other partition restarted, although all their disks were back.

**Cause.** Only the disks of partition 0 prove that etcd has the newest description. A restart is a new revision, which could hide a newer one, and it loads an image into the description's chain.

**Fix.** After `--restart-timeout` the other groups restart, with two precautions. The description keeps its revision, so any newer one still replaces it; the groups' disks show their generations.
And a store node restarts a partition only if its image has the description's configuration, so an old chain erases no function's tables.

Comparing etcd's revision with the disks that are back is not enough, because only the first three replica sets keep a copy.

**Test.** `MissingFirstPartitionTest`. Each precaution has a case with an old etcd.

**Cost.** It needs protocol 8. A partition that the cut caught in a reload still waits for partition 0, and so do all changes of the description.
An image has no pause, so an old disk of etcd can restart a saved cluster if no disk that is back has the later description. That is the limit of older copies.

## It ran past a saved set

An independent model-run test of this fix made a planned stop while the second replica set's disks were full, and started those hosts first. The controller took their description, which lacked the pause, and restarted their partitions.
A later `init` restored the set as current, and lost 5 of 5 confirmed owners.

A description that comes from a store node while etcd has none is now marked (`is_unconfirmed_copy`), and restarts nothing without partition 0. The test is `OtherGroupsWaitIfEtcdIsEmpty`. So the loss of etcd together with partition 0 still needs `recover`.
