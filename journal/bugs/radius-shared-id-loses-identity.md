# Sessions with one ID and one user lose their identities

- **Found:** An independent model-run test of d2e54d8.
- **Symptom:** A reconnect on another address has no identity until its next Interim-Update, if either session's Start is unknown.
  Two concurrent sessions without known Starts release each other's address.
- **Cause:** Since aea75ab, such requests count as those of one session that moves.
- **Fix:** In part. Without a known Start, an Interim-Update of another address ends only the identity, so concurrent sessions keep their flows and
  plans. A late Start makes those changes certain. `AddressChangeTest.ConcurrentSessions*` shows it.
- **Second fix:** An independent model-run test of d8f7f04 found that the moved session then disputed its previous address with the next holder, if that was an older
  session too. Such an entry now yields to any later report (`AddressChangeTest.OlderSessionGetsTheAddressThat*`).
- **Cost:** If a restored session moves, its previous address keeps its flows and plan until its Stop or the next holder.
- **What failed:** Treating a shorter Acct-Session-Time after a Stop as a reconnect changed none of the reported cases.
- **Open:** The reported cases have the same requests as one session (`AddressChangeKnownIssueTest`). An undated update after the Stop equals a
  late one from an intermediate address. A Stop without Acct-Session-Time in the second of a Start equals that Start's own Stop.
  Concurrent sessions equal a move, and one's Stop equals the moved session's, so it still releases both addresses. Keeping the identity would name a person who has left the address.
