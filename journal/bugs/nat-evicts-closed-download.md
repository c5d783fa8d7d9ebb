# The NAT evicts a download whose end is unacknowledged

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** At the port quota, the retransmissions of a response went to the socket that had taken its port.

**Cause.** A flow gave way once both FINs had passed the NAT, although a later function had dropped one.

**Fix.** Without a RST, unacknowledged data or a FIN keeps it for the usual 30 s or 270 s of silence.
Also waiting 2 s after a remote RST that follows a FIN refused the ordinary exchanges of `NatExchangeTest`, and was undone.

**Test.** `NatReclaimTest.KeepsAClosedDownloadUntilItsEndIsAcknowledged`.

**Cost.** A port is free one ACK later.
