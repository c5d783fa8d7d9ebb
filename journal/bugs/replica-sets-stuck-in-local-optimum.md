# Replica sets stay in a worse placement than the nodes allow

**Found by** an independent model-run test of the core.

**Symptom.** Three lasting states, the first two with `status` `healthy`:

- After two `--shards-only` hosts had been down together, the shards stayed on ordinary nodes, beside idle
  `--shards-only` nodes.
- With six hosts in four racks, a controller failover during a rack's drain left three of them idle.
- With a host in two failure domains, a new node moved a majority into one domain. bbecb41 had only made such
  clusters form a set.

The same test's fuzzer showed that a drain of all members of the only set could leave it without voters, if
`--shards-only` nodes were needed to replace them.

**Cause.** Each step chose one node greedily, and never revised an earlier choice.

**Fix.** Both choices now follow augmenting paths. `complete_replicas` is a minimum-cost flow between domains and
hosts, so it finds the least risk in any topology. One step, `make_set_uniform`, repairs a set, separates the two
kinds of node and adds a set: it completes a set from spares and from members of mixed sets, through the shortest
chain of exchanges with other sets. `separate_kinds` is gone. The only set is now dissolved too, if it has no live
member and the nodes suffice for another.

**What failed.** A single exchange missed the highest number of sets in 7 of 20,000 random histories, all with fewer
domains than replicas or with shared hosts; chains miss it in none. Substitutes that were chosen by one call of
`complete_replicas` changed on a second application, so they are still chosen one at a time.

**Test.** `HostPlacementTest.EachKindOfNodeFormsTheMostSetsPossibleAfterAnyFaults` and
`EverySetHasTheLeastRiskAlthoughHostsAreInSeveralDomains` compare with an exhaustive search, after random stops, drains
and controller restarts. `NodesForShardsReturnToASetThatOrdinarySparesHaveRepaired` and
`SetExchangesOneMemberSoThatTheSparesFormAnother` are the first two cases, and
`DrainOfEveryOrdinaryNodeMovesThePartitionsToTheNodesForShards` is the drain.

**Cost.** A repair by exchange copies two nodes' state, where a substitute copied one node's. Placing after the loss of
half a domain takes 8 ms instead of 0.8 ms with 252 store nodes, and 117 ms instead of 7 ms with 1,008 (one run each).
Where hosts are in several domains, the risk is the least, but the number of sets is not proven to be the highest.
