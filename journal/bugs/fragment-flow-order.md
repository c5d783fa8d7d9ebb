# Several threads reordered a flow of whole and fragmented datagrams

**Found by:** an independent model-run test of the gateway.

**Symptom:** With TUN and four threads, 15% of such a flow's datagrams came after a later one.

**Cause:** The kernel hashes whole packets with their ports and fragments without, so two threads read one flow.

**Fix:** An eBPF program selects the TUN queue by addresses. Without `CAP_BPF`, one thread reads. VXLAN and AF_XDP are
not fixed: the router's outer source port or the adapter selects their queue, and a socket program would misdirect
datagrams of several flows that the kernel has joined. Selecting by the outer source address would leave one reading
thread per router, and the network and the adapter's queues could still reorder two outer flows.
A trial of a socket program that selects by the inner source address confirmed the misdirection: two flows in one
`UDP_SEGMENT` send over loopback both reached the first flow's socket, also without `UDP_GRO`.

A trial that selects by the outer source address passed the expected-failure test, and was dropped. The one reader spent 1.1 µs more per
packet than the other threads, on a busy machine, which limits a router to about 0.9 Mpps for any number of threads. Further gateways on the same
address would get nothing, so a paused or stopping one would lose all of a router's packets. With AF_XDP a frame can only go to the socket
of its receive queue, and two queues keep no common order, so only the adapter's hash can fix it.

**Test:** `TunInterfacesTest.OneThreadReadsTheWholePacketsAndTheFragmentsOfAFlow`, which needs root.
VXLAN and AF_XDP were fixed later, by [merging the queues by arrival time](../gateway-arrival-order.md).

**Rerun:** The reproducer passes.

**Cost:** All flows between two addresses have one reading thread. Speed not measured.
