# A copy of a Fast Open SYN alerts again after the close (open)

- **Found:** A random search of an independent model-run test of the detector. 18 of its 20,000 ports have an extra alert; the three shortest have this cause.
- **Cause:** After the close, any SYN starts a new connection.
- **Why it is open:** A client that repeats its initial sequence number sends the same packet for a second attack, which must alert.
  Deferring that alert to the SYN-ACK is untried.
- **Test:** `IdsHandshakeKnownIssueTest.ACopyOfAFastOpenSynAfterTheCloseRaisesNoSecondAlert`.
