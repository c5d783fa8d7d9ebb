# An interrupted `206` joins no file, and a mark spares late ranges

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A download that was resumed within a signature passed, if it began with `bytes=0-` or beyond `body_depth`.

**Cause.** The announced range decided whether a response was partial.

**Fix.** Every `206` is. One that delivers all inspected bytes by itself only erases its file.

**Test.** `IdsFileRangeTest.AnInterruptedResponseWithAllInspectedBytesJoinsItsResumption` and `AMarkDropsRangesBeyondTheBodyDepth`.

**Cost.** The first `body_depth` bytes of such a response are stored twice.
