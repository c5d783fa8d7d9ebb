# Sessions with one ID and one user lose their identities

- **Found:** An independent model-run test of d2e54d8.
- **Symptom:** A reconnect on another address has no identity until its next Interim-Update, if either session's Start is unknown.
  Two concurrent sessions without known Starts release each other's address.
- **Cause:** Since aea75ab, such requests count as those of one session that moves.
- **What failed:** Treating a shorter Acct-Session-Time after a Stop as a reconnect changed none of the reported cases.
- **Open:** The reported cases have the same requests as one session (`AddressChangeKnownIssueTest`). An undated update after the Stop equals a
  late one from an intermediate address. A Stop without Acct-Session-Time in the second of a Start equals that Start's own Stop.
  Concurrent sessions equal a move. Keeping the identity would name a person who has left the address.
