# One wrong clock at a restart moves stamp time

**Found by** an independent model-run test of durability.

**Symptom.** A host that booted an hour ahead ended manual blocks, and made look-ups undetermined for days.

**Cause.** A restarted group has one voter, whose clock was the only vote once it led.

**Fix.** Until the group grows, store nodes on two other hosts vote too. Without them the controller and the log do.

**Test.** `PowerCutTest.OneWrongClockAtARestartHasNoEffect`.

**Cost.** A field of protocol 8.
