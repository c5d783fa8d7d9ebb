# A decoy SYN between two high ports hides the rules on responses

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A server sent a SYN with a TTL of 2 before the client's, and became the flow's client.

**Cause.** These packets equal those of a split handshake in the other direction, so no choice of one client is right for both.

**Fix.** Such a flow has *ambiguous roles*. It uses a rule group of both directions, and [a role earns no exemption](ids-server-takes-client-role.md). The parsers need one client, so protocol detection swaps the roles if only the other role sends a stream's first bytes.
A first version looked only at the first segment, which the server's window can cut. Now detection saves the bytes until they decide, and a stream that is still undecided when its peer takes a role is dropped.
Dropping the handshake was rejected, since TCP hole punching has the same packets. Preferring the subscriber or the lower port only moves the hole. `stream_size` still follows the assumed roles.

**Test.** `IdsNormalizerTest.ADecoySynBetweenHighPortsHidesNoRuleAndEarnsNoPass` and `NoCutOfTheClientsFirstMessageHidesItBetweenAmbiguousRoles`.

**Cost.** A rule can match against its direction in a simultaneous open. The TCP rules are compiled once more.
