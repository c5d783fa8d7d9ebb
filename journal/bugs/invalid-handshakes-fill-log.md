# Invalid handshakes fill the disk

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A client without the key made a node log 32 MiB in 25 s. On the full disk, `down` could not save.

**Cause.** Each failed handshake logged a warning.

**Fix.** A transport logs one of them in 10 s.

**Test.** `SocketTransportTest.InvalidHandshakesCannotFillTheLog`.

**Cost.** Of several misconfigured peers, the log names one at a time.
