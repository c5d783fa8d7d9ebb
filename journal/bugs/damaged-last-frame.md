# Damage to the last flushed frame looks like a torn end

**Found by** an independent model-run test of durability.

**Symptom.** One wrong bit in the last frame of one disk lost a confirmed block, with no message.

**Cause.** The header with the flushed size became durable only with the next flush.

**Fix.** The header is flushed before the write is reported. Distrusting every file with a torn end was rejected: torn ends are normal after a power cut, so R2 would fail whenever a host stays down.

**Test.** `FlushedFrameTest.DamageToTheLastOneIsNoTornEnd`.

**Cost.** A second `fdatasync`, of one overwritten sector, before the release gate opens. It was not measured on an idle machine.
