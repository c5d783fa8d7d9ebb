# Subscribers reach the addresses of an `xdp-ethernet` host

**Found by** a review of the manual, which admitted it and asked the operator to load a filter.

**Symptom.** A subscriber could reach every service of the gateway's host, on any of its addresses.

**Cause.** The XDP program passes each packet for a host address to the kernel, so that BGP, BFD and neighbor discovery work.

**Fix.** `HostFilter` loads an nftables table for each link. It drops the sources of the address plan, and any source without a route on that link.
The gateway loads it again after a reload of prefixes, and when the table is missing.

Rejected:
- A check in the XDP program ends with the process, while the routers' connected routes still lead to the host.
- "Only the routers", as in `gateway-filter.nft`, cuts off a cluster or an operator that shares the link. Excepting the host's own connections needs connection tracking for all of the cluster's traffic.
- libnftables is under the GPL, so the gateway runs `nft`.

**Limits.** A subscriber who forges an admitted source can send to the host one way, unless the access router checks sources. Nothing filters between a boot and the gateway's first start.

**Test.** `scripts/gateway-host-test`; `gateway-demo xdp-ethernet` covers BGP and BFD through the filter.

**Cost.** The package depends on `nftables`. The host no longer accepts asymmetrically routed packets on the two links. Transit packets do not pass the filter.
