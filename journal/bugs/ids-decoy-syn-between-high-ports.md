# A decoy SYN between two high ports hides the rules on responses

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A server sent a SYN with a TTL of 2 before the client's, and became the flow's client.

**Cause.** These packets equal those of a split handshake in the other direction, so no choice of one client is right for both.

**Fix.** Such a flow has *ambiguous roles*. It uses a rule group of both directions, and [a role earns no exemption](ids-server-takes-client-role.md). The parsers need one client, so a stream's first bytes swap the roles if only the other role sends them.
Dropping the handshake was rejected, since TCP hole punching has the same packets. Preferring the subscriber or the lower port only moves the hole. `stream_size` still follows the assumed roles.

**Test.** `IdsNormalizerTest.ADecoySynBetweenHighPortsHidesNoRuleAndEarnsNoPass`.

**Cost.** A rule can match against its direction in a simultaneous open. The TCP rules are compiled once more.

**Open.** The roles do not swap if the server's window cuts the client's first segment inside its method (`KnownIssue.decoy_syn_hides_split_request`).
