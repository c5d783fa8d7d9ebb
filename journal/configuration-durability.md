# Where a configuration in use is kept

## Problem

Simulator seed 102006 at 07ef106 stopped both partitions permanently. Each had stamped a reload whose
bundle was in no spec, so replacement instances could never load it. It was the third defect with that
symptom, and the two earlier fixes had each closed one path.

The first guess was that a controller had accepted requests before a store node reported the newer
spec, and that its revision had overtaken that spec. That was wrong for this seed: no store node ever
had the newer spec. Temporary log lines in the same run showed this:

1. A controller that heard no store node accepted two reloads, and reached revision 11. Its plan had
   no replica set.
2. etcd lost those revisions, and stayed down, so the controller did not learn that it was deposed.
3. The store nodes reported again. The plan takes in new nodes after a quiet period, so it still had
   no set, and "every member of the first three sets has the spec" was true of zero members.
4. The controller activated its version. Its successor started from revision 2.

The guessed sequence is possible as well: a scripted scenario shows a controller that changes an old
spec before any store node has reported.

## Options

The common cause is that the only durable copy of a bundle was inside the spec. An old etcd disk can
fork the spec's history, and revision numbers cannot order two forks.

| Option | Result |
| --- | --- |
| Require one holder for "published" | Fixes this seed. A fork that reaches a higher revision still replaces the bundle |
| Prevent forks | Needs a consensus round among the store nodes for each write, beside etcd's. Not built |
| Put the bundle in each partition's log | Correct by construction, but copies the IDS rules once per partition and replica. Not built |
| **Store nodes keep bundles by version, apart from the spec** | One copy per node. Chosen, together with the first |

## Design

- The controller sends each store node the current bundle and each that a partition uses, at its
  checkpoint or after its last stamp. A node never evicts one that its replicas use.
- A reload is submitted once a quorum of the partition has its bundle, and a leader without the bundle
  stamps it as a no-op. A node becomes a voter only once it has the partition's bundles.
- A controller whose spec lacks a version in use fetches it from a store node, and loads it on the
  instances. It holds it in memory only, so the spec's limit of four versions cannot block a reload.
- A new controller changes the spec only after a quorum of each group has reported. `recover` is exempt,
  and after `restart_timeout` one store node is enough, or a lost group would block every command.

A fork is now rare, but still possible: a deposed controller can hold revisions that only the lost
disk had. The reload of the losing fork is then undone, by an ordinary reload, and traffic continues.

Five regression scenarios cover the controller's rules. With those rules disabled, all five failed.

## The rules as implemented at commit deb23283

Each elected controller starts an *epoch*, the first part of the revisions in its log. Store nodes
refuse the commands of a revision older than one that they or their peers know, so a controller that
has lost etcd stops once it has a successor. That successor polls the nodes that have lost etcd too.

Leftover nodes of another cluster are `foreign`. With an empty etcd, the controller adopts the cluster
whose partitions all have a quorum or can [restart from disks](../docs/durability.md), or after `--restart-timeout` the most complete one. It replaces a
stored cluster by the one that was restored from it, or after that timeout by a running one with more
quorums. New nodes join only a cluster that has a quorum, or is starting.
