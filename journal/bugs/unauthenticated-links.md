# By default, anyone on a link between hosts can alter packets and state

**Found by** an independent model-run test of the core, with a proxy between the nodes.

**Symptom.** With default settings the proxy changed a packet's source address in a datagram and in the replicated
log, and the state followed.

**Cause.** Whole authentication was optional, because of [its cost](../authentication.md).

**Fix.** It is the default on every link whose ends have different addresses, loopback aside.
`CHAINKEEPER_AUTHENTICATE_PACKETS=0` opts out. A mixed setting would leave some links open without a sign, so nodes
compare it in their handshake, and a receiver refuses a partial tag from another host. Commands work with either
setting, because all of their datagrams are covered whole.

**Test.** `AuthenticationTest.ByDefaultNoByteOfAPacketCanChangeBetweenHosts`,
`NodesUseTlsBetweenHostsUnlessBothOptOut` and `RefusesThePacketsOfAHostThatHasOptedOutAlone`.

**Cost.** 90 to 127% more busy time if every link is between hosts, as measured earlier with the variable at 1; it
was not measured again. Nothing on one host. The handshake's format changed.
