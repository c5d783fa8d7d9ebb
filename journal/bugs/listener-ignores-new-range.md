# A paused listener ignores a prefix of a new range

**Found by** an independent model-run test of the connectors.

**Symptom.** A reload added a range of /56 while a listener was paused. It answered a waiting Start of that range, and recorded no owner.

**Cause.** By its old plan the prefix had several subscribers, so it left the prefix out. The NAT refuses only what it sees.

**Fix.** The listener answers such a request only while it has the lease on its plan, for which a reload waits. The client repeats the request.

**Test.** `radius_test.test_listener_that_missed_a_reload_answers_only_after_recording_the_owner`.

**Cost.** While partition 0 has no majority, requests with a prefix larger than a subscriber got no answer in any partition, until [the NAT checked them](partition-zero-stops-dual-stack-radius.md).
