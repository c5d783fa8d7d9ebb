# A gateway's pause excused later packets, and was forgotten before its backlog was read

- **Found by:** two independent model-run tests of the fixes for stalls.
- **Symptom:** 3 s after a pause of 12 s, a scan was missed, a new subscriber exceeded its limit, and a look-up gave status 3.
  After the first fix, a new subscriber still got 2,159 kB instead of 140 within a second of the pause. If a second pause or
  throttling made the backlog last longer than that, the look-up named the address's next holder.
- **Cause:** The edge reported the pause as each packet's wait for a fixed time: first the pause's own duration, then 1 s (b705822).
- **Fix:** Each thread reports the time since the pause began, until its kernel queues are empty. Under load they may never be,
  so the report also ends after 1 s in which the thread has run. A packet for another thread takes its earliest arrival time along.
- **Test:** `GatewayPauseTest` and `InputBacklogTest`.
- **Rerun:** The scripts pass: 135 kB, and status 3 after a second pause and under throttling.
- **Cost:** While a backlog lasts, one `poll` per descriptor and one flush in each iteration. If the queues never empty,
  the packets of that second still count as delayed by the whole pause.
