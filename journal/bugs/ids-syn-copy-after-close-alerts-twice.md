# A copy of a Fast Open SYN alerts again after the close (open)

- **Found:** A random search of an independent model-run test of the detector. 18 of its 20,000 ports have an extra alert; the three shortest have this cause.
- **Cause:** After the close, any SYN starts a new connection.
- **Why it is open:** A client that repeats its initial sequence number sends the same packet for a second attack, which must alert.
  Given a SYN with data, a RST and the same SYN, a Linux Fast Open server without cookies delivered the request twice. So the test's packets
  are also two attacks whose second SYN-ACK does not pass the detector, and an alert that waits for that SYN-ACK would be lost.
- **Test:** `IdsHandshakeKnownIssueTest.ACopyOfAFastOpenSynAfterTheCloseRaisesNoSecondAlert`.
