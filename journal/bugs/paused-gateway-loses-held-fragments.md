# A paused gateway lost the fragments that it already held

- **Found:** An independent model-run test of 9faa30a. First fragments passed one gateway, and the later ones waited in another,
  which got SIGSTOP for 4 s. All 50 were `nat.unknown_fragment`.
- **Cause:** Since 9faa30a they waited out the rest of their 1 s after the pause, and were submitted without it as their input delay.
- **Fix:** The `FragmentOrderer` times a hold with the full clock, so an overdue fragment leaves at the end of the pause. Only its
  record of a first fragment excludes pauses.
- **Test:** `ForwarderPauseTest.HeldFragmentIsSubmittedAtTheEndOfThePauseInWhichItsTimeoutExpires`.
- **Cost:** One more list node for each datagram that waits for its first fragment, and the open case.
- **Open:** As before 9faa30a, an overdue fragment leaves ahead of a first fragment that reached the same gateway during the pause,
  and the NAT drops it (`ForwarderPauseKnownIssueTest`). Serving both cases needs an input delay for each held fragment.
