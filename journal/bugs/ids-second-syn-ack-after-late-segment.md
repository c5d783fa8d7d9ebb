# A late segment before a second SYN-ACK hid the response

- **Found:** An independent model-run test of the detector. A port is reused after a RST, the SYN-ACK is lost behind the detector,
  and the repeated SYN gets another sequence number. After a late segment of the old connection, a `file.data` rule dropped nothing.
- **Cause:** The late segment displaced the new connection. A SYN-ACK returned to that only if it was its first or a copy.
- **Fix:** Until its handshake ends, the newer connection gets each SYN-ACK that acknowledges its SYN.
- **Test:** `IdsDisplacedConnectionTest.ALateSegmentBeforeASecondSynAckHidesNoResponse`. In 46,000 random tuples, no new failure showed.
- **See also:** That search also missed [data before a SYN-ACK](ids-early-data-erased-by-restart.md).
