# A gateway does not follow a raised MTU

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Large packets were dropped as `too_big`, or with AF_XDP vanished uncounted.

**Cause.** The MTU at the start was kept as a limit, and TUN never read it again. AF_XDP chose chunks of 2,048 bytes for a small MTU, and read the kernel's drop counter only after a full batch.

**Fix.** Only a flag limits an MTU. TUN reads it through a socket in the device's namespace. Chunks always have 4,096 bytes, an MTU beyond them is a link fault, and the counter is also read every 250 ms.

**Test.** `VxlanRouteTest.FollowsARisingMtuUnlessTheOptionsSetOne`, `TunInterfacesTest.FollowsTheMtus...` and `XdpInterfacesTest`.

**Cost.** Each AF_XDP queue locks 64 MiB instead of 32 MiB. The effect of the larger chunks on speed is not measured.
