# Adding and removing functions in a running cluster

## Problem

Shards, snapshot pages, events, drops and commands named a function by its index, and `init` fixed the
list. Adding a function therefore meant a new, empty cluster.

## Options

Only the chosen design was built. The others were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is an ID? | The index in a list with tombstones. Every loop over functions would have to skip them, and the waiver mask would end a cluster's changes at 31 | A field of the function. Lists stay dense. IDs are used in turn, and skip those with the mask bit of a live function |
| A segment's ID | A second counter | Its name, because it has no state |
| Who knows the chain? | The node's layout. A leader that is cut off from the controller would have an old one | The partition's log. A leader tells its instances, so they need no layout either |
| How does it change? | Two chains in flight at once; every index in the dispatcher would need its chain | The reload ends its batch. Later batches are stamped, but wait for that commit |
| A function joins a segment | A new snapshot, which takes seconds with millions of flows | The instance keeps the other tables. The new function has empty deltas in retained batches, so a standby that lags needs nothing special |
| The verifier | A barrier like the leader's | One pipeline of all functions ever used; a batch passes those outside its chain. That is why kept functions cannot change their order |

The controller first extends the layout, so that shards and instances start, then activates the chain, and
reduces the layout when every partition has it. It reorders each report's segments into the layout's order once,
on arrival, so placement still works with indexes. The packet path has no new work per packet.

## Measurements

One run on a busy 32-core machine, with one partition and one packet in flight: `reload` took 0.4 and 0.7 s to add a
function, and 1.35 s to remove one and stop its instances. The longest delay of a packet was 3.5 to 6.5 ms. It was not
measured at a high packet rate.

## What failed

- An abandoned segment stayed in the partitions' assignments. A later reload could have taken its dead instances for
  ready ones. Readiness now needs a live instance that has loaded the version.
- In simulator seed 100007792 a new shard started while a store node was missing, so it had two voters. The next
  failure stopped every partition. A chain is now activated only once its new shards have all replicas.
- A replica that missed a removal can survive a disaster, and would wait for shards that no longer exist. `recover` now
  gives it the cluster's chain. This was found on paper, and has a scenario.

## Limits

An ID returns after about 250 additions. A store node that stays cut off through all of them could still hold a
replica under it. A deposed controller whose spec was lost with etcd's disk can activate a chain in the same moment
in which its successor abandons that; the partition would then wait for freed shards. No simulator seed has shown either.
Both were [closed later](bugs/abandoned-chain-and-reused-id.md).
