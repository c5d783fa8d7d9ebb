# `recover` uses the disk of a replaced node

**Found by** an independent model-run test of durability.

**Symptom.** With only a long-replaced node's directory left, `recover --accept-data-loss` restored an owner whose Stop had been answered.

**Cause.** `replaced_stores` filtered only replicas in memory, and a node left that list once its address was in use again.

**Fix.** An image is outdated if its writer is in the list. An entry stays until the next holder of the directory has none of its images. If a group has only such state, it needs `--accept-outdated-state`.

**Test.** `PowerCutTest.DiskOfAReplacedNodeCountsAsOutdatedForRecover`.

**Cost.** A node that never returns stays in the list, which holds 4,096. The list is lost if etcd and every current disk are.
