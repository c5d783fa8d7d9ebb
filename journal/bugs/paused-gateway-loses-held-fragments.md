# A paused gateway lost the fragments that it already held

- **Found:** An independent model-run test of 9faa30a. First fragments passed one gateway, and the later ones waited in another,
  which got SIGSTOP for 4 s. All 50 were `nat.unknown_fragment`.
- **Cause:** Since 9faa30a they waited out the rest of their 1 s after the pause, and were submitted without it as their input delay.
- **Fix:** Each held fragment reports the pauses that have delayed it, before and during its hold, as its own wait.
- **On the way:** 29276eb released an overdue fragment at the end of the pause. It then left ahead of a first fragment that had reached
  the same gateway during the pause, and the NAT dropped it.
- **Test:** `GatewayPauseTest.HeldFragmentReportsThePausesBeforeAndDuringItsHold` and
  `ForwarderPauseTest.FirstFragmentThatArrivesDuringAPausePrecedesAHeldOne`.
- **Cost:** After a pause, a fragment whose first one passed another gateway waits up to 1 s more.
