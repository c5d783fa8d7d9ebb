# Rules for SMTP and FTP missed a greeting on other ports

- **Cause:** Both greetings start with `220`, so only the client's command tells the protocol. A match in the greeting had been discarded by then.
- **Fix:** Detection saves up to 4 KiB of such a greeting, and matches it again with the server's next data.
- **Remaining:** A server that never answers the command raises no alert.
- **Test:** `IdsProtocolKeywordTest.ASignatureInAGreetingMatchesOnceTheClientHasIdentifiedTheProtocol`.
