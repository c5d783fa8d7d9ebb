# Payload bypass dropped good packets

**Found by:** independent model-run tests of the gateway and of the functions.

**Symptom:** After a cut of 15 s, a release or a reload, the packets in flight of a waived flow were dropped as
`payload_omitted`.

**Cause:** A function's refusal of a packet without payload was final, although the edge still had the payload.

**Fix:** The gateway and `replay` send the packet again whole, with a `Resumption`: the refusing stage, and the rewrites
before it. The other functions skip it until that stage has seen it, so each counts it once. `FlowOrderBuffer` holds the
flow's later packets. Refusing such frames before the stamp was rejected: the leader cannot foresee a reused port or
what a function will refuse. A reload that removed the function in between
[lost the packet](rollback-loses-refused-packets.md).

**Test:** `gateway_loss_test.py`, with the limiter before and after the IDS; both fail on 2b51db1.

**Rerun:** Both reproducers pass.

**Cost:** A record flag and an action. A refused packet takes two stamps, and the IDS may see a later packet of its flow
first. Speed not measured.
