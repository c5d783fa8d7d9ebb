# An older server's SYN cookie hides a parsed signature

**Open.** A fix was undone, because it stalled ordinary connections.

**Found by** an independent model-run review of the manual's limits.

**Symptom.** Before Linux 7.3, a listener can start reading inside the inspected stream, so it sees another request than the parsers did.

**Cause.** Such a cookie is the sum of a hash, the client's sequence number and an index below 4. It stays valid if both numbers of an ACK move equally, to within 3.

**Attempt.** The normalizer dropped such a *shifted* segment until the server had answered. After both FINs, or a RST near a stream, the server may lack the connection again, so from a shifted segment on, it dropped the client's payload.
That passed 2,000 trials against a model of the listener. Dropping every shifted segment would stall each echo protocol. Passing only the first segment until the server answers would cost most TLS connections a timeout.

**Regressions.** An independent model-run test of the network functions found two, with Linux at both ends and streams of nearly equal lengths:

- After both FINs, one lost segment stalled the client until the row expired, 14 s later. With `midstream = "drop"` its data never arrived. The server still lacked bytes before the FIN, and so had the connection.
- One RST that its receiver ignored, within 64 KiB of the stream, dropped all later payload of the client, without an anomaly.

**Why it was undone.** The detector cannot tell a RST that ends a connection from one that is lost or ignored, so any drop after a RST can stall an ordinary connection. The drop before the server's answer
protects nothing by itself, since the client can send a RST. The manual states the assumption again. Only [signed segments](ids-signed-tcp-stalls.md) still depend on whether the server may have forgotten the connection.

**Test.** `IdsSynCookieKnownIssueTest` shows the bug. The test machine's kernel refuses shifted cookies, so the listener is a model of the older formula.
In `IdsSynCookieTest`, `TheLastDataOfAnEchoCanBeRetransmittedAfterBothFins` and `AnEchoSurvivesAResetThatItsReceiverIgnores` cover the regressions.
`InvalidSegmentsNeitherChangeNorStallAStream` and `DataWithoutTheAckFlagHidesNoSignature` have their earlier inputs again.
