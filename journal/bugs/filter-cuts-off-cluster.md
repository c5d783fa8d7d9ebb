# The `xdp-ethernet` filter cuts a host off from its cluster

**Found by** an independent model-run test of the gateway, before the filter was released.

**Symptom.** With `subscriber_prefixes = ["10.0.0.0/8"]` and a cluster in 10.0.0.0/24 on the inside link, the gateway lost etcd and every store node, and forwarded nothing.

**Cause.** The filter took every address of the plan for a subscriber's, except the peer's.

**Fix.** `list_exempt_prefixes` removes the link's subnets and the addresses of etcd and the store nodes from a wider subscriber prefix. They still need a route on the link. A subnet that contains a prefix of the plan is not exempt.

Rejected: exempting each more specific route, because a router may announce the subscribers' own pools that way.

**Limit.** Any other host behind a router needs an address outside `subscriber_prefixes`. The gateway resolves etcd's names for the filter only at its start.

**Test.** `HostFilterTest`, and `check_link_within_prefix` in `scripts/gateway-host-test`.

That script also had a race: it could kill the first gateway within one status interval (100 ms) of the second's start, which makes the second a successor by its name. It now checks the filter with both running before the kill.
