# A Fast Open response that overtook its SYN-ACK was lost, and its signature missed

- **Found:** An independent model-run test of the detector: a random search over reused ports, reordering and late segments.
  At 575a7ad it missed a `file.data` signature on 16 of 30,000 ports with `alert` rules, and on 11 with `drop` rules. In 25 more
  cases with `drop` rules the SYN-ACK was dropped, so the client got nothing.
- **Cause:** The SYN-ACK restores only the data that the opening connection still has.
  1. A FIN, a RST or 4 KiB of data delivered the held bytes as a stream that was joined midway. Earlier bytes were not kept.
  2. The data did not accept its proposed SYN if the previous handshake was unacknowledged, or after a copy of that
     handshake's SYN or SYN-ACK.
  3. After a late segment had selected the displaced connection, the SYN or the data went to that one.
  4. A late segment set the origin of the server's stream, so the data was beyond the depth, or nearer to the displaced connection.
- **Fix:** No leading gap is skipped while the server's SYN is pending. A new SYN goes to the newer connection. Early data goes
  to the connection whose SYN it acknowledges, and replaces an origin that is over 64 KiB away. With a `drop` rule, early data is
  also copied if it lies before delivered bytes.
- **On the way:** Letting the data accept any recorded SYN of an unanswered flow was undone. It fixed about as many cases as it
  broke, since late data then accepted the SYN of an earlier connection. Keeping a connection that has only early data as a
  displaced one was undone too: in a harsher search of 60,000 ports, misses rose from 10 to 49, and alerts were repeated.
- **See also:** [Late segments that restart the flow before the SYN-ACK](ids-early-data-erased-by-restart.md).
- **Test:** `IdsEarlyResponseTest` and `IdsEarlyResponseDropTest`.
- **Cost:** If the detector never sees the SYN-ACK, a response that starts no known message is held until the client's next ACK.
