# A collector that was down keeps the old prefixes

**Found by** reading the fix of [a pool address's former subscriber](pool-address-names-former-subscriber.md).

**Symptom.** A prefix moved from the subscribers to a pool while the collector was down. A look-up of a free port then took the address for a subscriber's, until the collector's next file.

**Cause.** A collector compared each plan only with the previous one in its memory, so after its start it continued the file with the old header.

**Fix.** At its start it compares the plan with the open file's header, and starts a new file if they differ. The time between the two headers is undetermined, except for leases.

**Test.** `PortLookupTest.AddressThatMovesToAPoolWhileTheCollectorIsDownIsNoSubscribers`.

**Cost.** One more file. A prefix that moves to a pool and back during one outage leaves no header; only its leases show it.
