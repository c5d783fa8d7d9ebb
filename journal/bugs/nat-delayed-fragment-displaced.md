# A fragment that was 200 ms late was dropped

- **Found:** An independent model-run test of the functions. It took 48 Mbit/s of fragmented datagrams.
- **Cause:** A ring displaced the oldest datagram, although all others were complete.
- **Fix:** Complete and incomplete datagrams have separate queues, and the complete ones go first. The timer of the
  ring, which repeated every 100 ms, is gone.
- **Test:** `NatTest.DisplacesCompleteDatagramsBeforeThoseThatAwaitAFragment`.
- **Cost:** A few more row changes per fragmented datagram.
