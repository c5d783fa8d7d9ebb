# A copy of the last fragment defeated `drop`

- **Found:** An independent model-run test of the network functions. The receiver got the whole datagram, and
  the alert said `blocked`.
- **Cause:** The datagram's row was erased before its inspection, so the copy started a new one.
- **Fix:** The completing fragment is not stored, and the others stay if it may have been dropped, as they do
  at the receiver. Marking the identification as blocked was rejected: a threshold's verdict is not known yet,
  and identifications are reused.
- **Test:** `IdsDropTest.ACopyOfTheDroppedFragmentIsDroppedToo`. Its script passes on real processes.
- **Cost:** Those fragments stay until `fragment_timeout`, and each copy of a UDP datagram's fragment alerts
  again.
