# Remembered flows prolong a planned stop and double a store's memory

**Open.** **Found by** an independent model-run test of a021cead.

- **Symptom:** 3 million UDP flows of one partition expired while the cluster was saved. The first packet left 12.3 s and 15.4 s after `resume`,
  against 4.8 s and 6.7 s with 122c68b. A store's peak memory rose from 417 MB to about 970 MB, against about 580 MB. All processes shared 4 CPUs.
  No probe was lost.
- **Regression** of the [fourth fix for waiting packets](waiting-packet-meets-expired-row.md), which removed the bound of 500,000 remembered flows.
  That fix stays, since the bound lost packets.
- **Cause:** By reading: the overdue timers run at their own times, so the bound for each 500 ms admits every flow, with three rows each.
  The rows expire before any packet can use them.
- **Not tried:** Skipping such rows. A timer's callback does not know the time of the next packet, so that needs a new input in the stamps.
- **Test:** `NatWaitingPacketKnownIssueTest.FlowsThatExpiredLongBeforeTheNextStampAreNotRecorded` counts the unusable rows. It measures no time or memory.
