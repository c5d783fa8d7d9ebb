# After a split handshake, a server that sends a request becomes the client

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** Between high ports, a server sent `GET /` first. The subscriber's request then passed a `drop` on `http.uri`. The server's request also earned a `pass` on `http.host`, or set a bit that disabled a `drop`.

**Cause.** With [ambiguous roles](ids-decoy-syn-between-high-ports.md), the first message chooses the client, and both the parsers and the exemptions trusted that choice.

**Fix.** An ambiguous role can only make a verdict stricter.

- The second stream's first segment is dropped (`invalid_segment`) if it may start a message of the first stream's role. A parser for each stream's own role would have needed two request lists.
- No `pass` with a direction or a buffer matches.
- A flow variable that such a rule changes becomes uncertain: its tests fail in a `pass`, and succeed in other rules.
- Such a rule does not give a host bit a value that enables a `pass` or disables another rule. Only direct tests of the bit count, not chains of several bits.

**Test.** `IdsNormalizerTest.AServerThatSendsARequestFirstHidesNoRequestOfTheClient` and `AnAmbiguousRoleEarnsNoExemption`.

**Cost.** After a simultaneous open between high ports, two peers that both start as HTTP or TLS clients stall, and rules with variables can match falsely.
