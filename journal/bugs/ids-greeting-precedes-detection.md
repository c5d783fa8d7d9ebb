# Rules for SMTP and FTP missed a greeting on other ports

- **Cause:** Both greetings start with `220`, so only the client's command tells the protocol. A match in the greeting had been discarded by then.
- **Fix:** Detection saves up to 4 KiB of such a greeting, and matches it again at the client's command. A first version waited for the server's next data, which may never come.
- **Not a fault:** If a TLS hello is answered in another protocol, that protocol's rules do not see the hello. It is a message of TLS, and the rules for `tls` and `tcp` see it.
- **Test:** `IdsProtocolKeywordTest.ASignatureInAGreetingMatchesOnceTheClientHasIdentifiedTheProtocol`, `ASignatureInAGreetingNeedsNoAnswerToTheCommand` and `AHelloBelongsToTlsAndItsAnswerToItsOwnProtocol`.
