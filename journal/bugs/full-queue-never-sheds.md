# A flood that filled the queue at a short delay was never shed

- **Found by:** an independent model-run test of the shedding fixes.
- **Symptom:** A partition carried 10,000 packets/s, and one flow then got 800,000. The bystanders lost 37 to 58% as `queue_full` for the whole flood.
- **Cause:** The queue was full at a delay of 40 ms. A nearly idle partition waited for 250 ms, and a loss of capacity for 100 ms.
- **Fix:** A queue that overflows while outcomes arrive counts as a growing backlog, whatever its delay.
- **Test:** `OverloadControllerShortQueueTest`.
- **Rerun:** The bystanders lose up to 0.2%.
- **Cost:** If the load rises during a fault that also fills the queue, those who raised it can be shed when the outcomes resume.
- **Limit:** A queue that is full below the target delay of about 6 ms still starts no shedding, because only that delay begins an episode of congestion.
  In the queue model, a flood overflows a queue of 4 ms for 2 s without a shed packet (`LoadShedderKnownIssueTest.FloodThatFillsTheQueueBelowTheTargetDelayIsShed`).
  No fix has been tried.
