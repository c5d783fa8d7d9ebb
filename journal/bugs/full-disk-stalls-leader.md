# A full disk stalls its node every second

**Found by** an independent model-run test of durability.

**Symptom.** With 450,000 sessions and a full disk at the leader, packets waited 30 to 45 ms in every second.

**Cause.** Each retry encoded all durable tables in the event loop.

**Fix.** The disk's thread first writes a probe of the last image's size, and the node encodes an image only after that has succeeded. A small probe would succeed on a nearly full disk.
An image that fails anyway delays the next by 1 s for each 16 MiB.

**Test.** `PowerCutTest.FullDiskGetsNoImageUntilAProbeFits`.

**Cost.** A repaired disk writes the image's size once more.
