# A paused gateway lost the later fragments that had waited for it

- **Found:** An independent model-run test of 1def2fb. After SIGSTOP for 4 s, 600 of 600 later fragments were `nat.unknown_fragment`.
- **Cause:** The `FragmentOrderer` forgot their first fragments during the pause, and held them for 1 s. They were then submitted
  without the pause as their input delay, so the NAT refused them the expired translations.
- **Fix:** The orderer's clock excludes the time in which its thread did not read its input.
- **Test:** `GatewayPauseTest.LaterFragmentIsNotHeldAfterAPauseThatExceedsTheHoldTimeout`.
- **Cost:** It [lost the fragments that were already held](paused-gateway-loses-held-fragments.md) until those reported their own delay.
