# An expired packet without its payload counts as malformed

**Found by** a model-run overload of 14 gateways on 60 machines. No release had it.

**Symptom.** Gateways with `lost_in_cluster` also counted thousands of `parser.truncated_ip_header`, and reported no loss for those packets.

**Cause.** A leader marks an expired packet with the IP version 0. `parse_packet` gave `bad_ip_version` for it, and `parse_headers`, which reads a packet whose payload is omitted, gave another reason.

**Fix.** Both give the same reason.

**Test.** `ExpiredPacketTest.HasOneDropReasonWithAndWithoutItsPayload`.

**Cost.** None.
