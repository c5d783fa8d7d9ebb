# A key rotation completed without a process that had hung for a minute

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three steps were "complete everywhere", and the listener answered nothing after its pause. `upgrade --finalize` uses the same survey.

**Cause.** The survey finds a process that is no node through its peers, which listed it for 60 s after its last input.

**Fix.** A transport lists a peer until that closes the connection, also if the transport itself has given the connection up, as after a cut. A standby controller and every `ClusterWatcher` announce themselves by a connection: the first version missed the listener, which sent only datagrams.

**Limit.** A process that is cut off and one whose host will never return send the same: nothing. The safe side is to refuse, but for ever would make `--force` routine after any dead server. So a peer is listed for a day, or until the old key is retired, and only by processes that have not restarted since.

**Test.** `SocketTransportTest.SilentPeerIsListedUntilItClosesItsConnection`.

**Cost.** For a day after a host's power failure, instead of an hour, a rotation needs `--force` unless its address answers again. `preflight` only warns of a host without a live node. Each gateway, listener, collector and API server keeps three idle connections.
