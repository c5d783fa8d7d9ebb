# A configuration that no instance has loaded becomes active

**Found by** an independent model-run test of the core.

**Symptom.** A `reload` stopped all traffic while the controller was cut off from a segment's instances. If the instances died while they loaded it, as for
lack of memory, the stop had no end, since the old file needed the fatal one's batch to commit first.

**Cause.** The controller asked whether every instance of the placement had loaded it. That holds for no instance.

**Fix.** Each segment needs a report of the version, and so does each instance that a leader has warm. A reload fails once two instances of a segment have
been lost during its load, and none has loaded it.

**Test.** `UnheardInstanceTest.ReloadWaitsForIt`; `ControllerTest.ReloadOfWhichTheInstancesDieChangesNothing`.

**Cost.** A reload waits for a segment without instances. All instances load at once, so a fatal file still delays packets until they have restarted.
