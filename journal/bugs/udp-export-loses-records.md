# UDP export loses records at stopped receivers, and at a reboot

**Found by** an independent model-run test of the archive and its connectors, and one of plain use.

**Symptom.** Of two stopped receivers on one host, one got 0 of 50 records. A host that was down for 40 s lacked 15 to 35 of 50. `status` was `healthy`.

**Cause.** The sender confirmed after 5 s without an ICMP error. Linux sends one such error per second to each host, and one destination's retry of its whole backlog took them all.
A neighbor entry also hides a dead host for up to 53 s.

**Fix.** The destinations of one host share a `UdpHost`. An error at one rewinds all, and a retry is one datagram, in turns 3 s apart. Confirmation takes 60 s.
That alone misses a reboot that ends before the neighbor entry does, so a TCP connection attempt every 2 s watches the host. A change of its result rewinds, and nothing is confirmed while a host that has answered does not.
While the host answers, another destination's error repeats only the last seconds. A first version rewound fully, so one receiver in a crash loop would have kept the others from ever confirming.

Rejected: sending every record twice, which nfcapd would count twice for ever; empty datagrams as probes, which need ICMP errors too; ICMP echo, which needs a privilege.

**Test.** `ExportSessionTest.Udp*`, `OnlyTheFirstIcmpError*`, `ErrorOfAnotherDestination*` and `UdpHostTest`.

**Cost.** A failure, restart or takeover repeats about 60 s instead of 5 s. The host's other UDP destinations repeat a few seconds, or the same 60 s if it does not answer TCP. A TCP listener on the same port sees empty connections.
A host whose firewall drops TCP can still lose a reboot's records if no ICMP error follows within 60 s.
