# `gateway-load` reports a loss that it causes itself

**Found by** the [runs with backups](../backup.md#a-later-run-that-missed). **Partly fixed.**

**Symptom.** Without `--rate`, `FLOW_COUNT=50000 scripts/gateway-load operator xdp-vxlan 1` on five busy CPUs shed 8,412 and 2,046 packets in two runs, and delayed some by 4.9 and 0.8 s.

**Cause.** The closed loop treated each overtaken packet as dropped, so it bounded nothing once a fair queue reordered the flows.

**Fix.** An overtaken packet stays in the window until its arrival or timeout, unless its stream expects a function to drop it. The longest delay of three runs was 0.3 s.

**Test.** `SendWindowTest.CanTreatOvertakenPacketsAsDroppedIfThatIsExpected`.

**Open.** Those runs still shed 0, 648 and 1,286 packets. Four with `WINDOW=2400` shed none, so probably `InputLag` fires: the default window of 6,144 packets can arrive as one burst, and a lag needs 3,072 in a turn.
That smaller window would limit a fast thread's result. The loss in the opening did not repeat in five runs with the default window and up to 500,000 flows.
