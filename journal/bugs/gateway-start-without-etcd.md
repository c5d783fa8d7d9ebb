# A gateway cannot restart while etcd is down

**Found by** an independent model-run check of key rotation, upgrades and the API.

**Symptom.** The gateway exited, although the manual says that any gateway carries packets without etcd.

**Cause.** Only etcd named the store nodes.

**Fix.** `ClusterCache` keeps the cluster's ID and its store addresses in a file. If etcd is unreachable, the gateway takes the description from those nodes, and needs their quorum,
so an outdated file starts nothing. A gateway that has never run knows no address but etcd's, and still exits.

**Test.** `gateway_test.test_gateway_restarts_while_etcd_is_down`.

**Cost.** The gateway's unit has a state directory.
