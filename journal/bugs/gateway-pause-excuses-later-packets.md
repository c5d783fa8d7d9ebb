# A gateway's pause excused as long a time after it

- **Found by:** an independent model-run test of the fixes for stalls.
- **Symptom:** 3 s after a pause of 12 s, a scan was missed, a new subscriber exceeded its limit, and a look-up gave status 3.
- **Cause:** The edge reported the pause as each packet's wait, for the pause's own duration.
- **Fix:** It does so for at most 1 s, because the kernel's buffers bound the backlog. An empty socket would not prove its
  end: other threads may still hand packets over.
- **Test:** `EdgeClientTest.PauseCountsOnlyWhileItsBacklogCanBeInTheKernel`.
- **Rerun:** Both scripts pass.
- **Cost:** Packets of that second still count as delayed by the whole pause.
