# A renamed NAT reuses its port blocks at once

**Found by** independent model-run tests of the operator's tools and of the connectors.

**Symptom.** After a reload gave the NAT another name, about 40 of 100 blocks had a second holder within 7 s, and late
replies reached other subscribers. The export had no release and no stop.

**Cause.** A new name is a new function with empty tables, and only the prefixes were checked.

**Fix.** `check_reload` refuses to rename the owner of the public prefixes, as it already refused its removal. A
quarantine would have protected the blocks, but stopped all new connections for two minutes, and still lost every
owner without an event.

**Test.** `event_command_test.test_nat_cannot_be_renamed_and_keeps_its_leases`.

**Cost.** The NAT's name and shard count are fixed for the life of its state.
