# Signed TCP stalls after a lost ACK

**Found by** an independent model-run review of the manual's limits.

**Symptom.** If an ACK was lost behind the detector, the receiver discarded each retransmission, and never repeated that ACK.

**Cause.** The normalizer removed the acknowledged bytes, which invalidates an MD5 or TCP-AO signature. Dropping the segment would stall the connection too.

**Fix.** Such a segment passes unchanged if the server's SYN-ACK was signed, so a client cannot choose that alone. Only a server that [has forgotten the connection](ids-shifted-syn-cookie.md) reads acknowledged bytes, so the edit returns after a RST or a close.
A signed segment with SYN data or an urgent pointer is still edited, and so lost.

**Test.** `IdsLinuxSignatureTest.ARetransmissionDrawsTheAckThatWasLost`, between two Linux hosts, and `IdsNormalizerTest.ASignatureOptionKeepsAcknowledgedBytesOnlyFromAReceiverThatIgnoresThem`.

**Cost.** One bit of the flow row.
