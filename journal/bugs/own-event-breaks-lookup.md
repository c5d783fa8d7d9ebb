# A function's event named `session` makes port look-ups fail

**Found by** an independent model-run test of plain use.

**Symptom.** Look-ups exited with 2, and reported a damaged line in an intact archive.

**Cause.** Any function could emit the types and keys that the archive interprets, and a line does not name its function.

**Fix.** `emit_event` and `emit_record` throw for them, also in the harness (`reserved_events.h`). The look-up skips a `session`, `accounting` or `nat_block` line without the NAT's fields.

**Test.** `ReservedEventsTest`, `IdentityLookupTest.IgnoresEventsOfOtherFunctionsWithReservedTypes`.

**Cost.** A function that uses such a name must rename it before the upgrade: the exception drops its packet.
