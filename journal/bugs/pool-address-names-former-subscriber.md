# A look-up of a pool address names its former subscriber

**Found by** an independent model-run test of the new restore and look-ups.

**Symptom.** Reloads moved a prefix from `subscriber_prefixes` to the NAT's pool while a session on it had no Stop. A later look-up of a free port then named that session's person with status 0.

**Cause.** An address counted as a subscriber's at all times if any file listed it as one, and such an address has the answer of its sessions.

**Fix.** The headers before and after the queried time decide. If they disagree, the collector may have missed the reload for a while, so only a lease is named, and any other time is undetermined.

**Test.** `PortLookupTest.AddressThatMovesToAPoolHasTheRoleOfTheQueriedTime`.

**Cost.** From the last header that lists the address as a subscriber's until the first that lists it in a pool, `--public-ip` names no session; `--subscriber-ip` still does. The removal of a prefix still ends no session.
