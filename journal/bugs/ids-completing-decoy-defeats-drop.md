# A decoy fragment that completed a datagram defeated `drop`

- **Found:** In the analysis of [timed decoy fragments](ids-timed-fragments-hide-signature.md).
- **Cause:** A complete datagram was forgotten. If one of its fragments was lost behind the detector, the receiver kept
  the others and joined them with a replacement, which the detector took for the start of a new datagram.
- **Fix:** With a drop rule, `FragmentHistory` keeps all fragments for `fragment_timeout`, in a quota of its own. Drop
  rules see each combination of a new fragment with the kept ones, unless its checksum is bad. If the combinations
  exceed the bound, the fragment is dropped only if an earlier datagram had unequal TTLs.
- **On the way:** Dropping every fragment that contradicts a kept one would drop datagrams that reuse an identification.
  Overlaying the last bytes misses decoys in both datagrams. New identifications would break IPsec's AH. These three were
  rejected by analysis.
- **Remaining:** The combinations grow exponentially. Decoys with the TTL of the real fragments, which are lost for
  another reason, can exceed the 16 that are inspected; `IdsDecoyKnownIssueTest` shows it. So can fragments that overlap
  in part, or enough other fragments to fill the quota. Alert rules do not see the combinations, since a reused
  identification without a checksum would repeat their alerts.
- **Tried:** Dropping each fragment whose combinations exceed the bound, whatever its TTL. That stops those decoys, but four tests of
  `IdsFragmentHistoryTest` then lose good fragments.
- **Test:** `IdsFragmentHistoryTest`, also for false drops with reused identifications and a full quota.
- **Cost:** With a drop rule each fragment is replicated, and takes a further quota of `max_buffer_bytes`. A sender loses
  good fragments if its fragments arrive with unequal TTLs, and it also reuses a kept identification beyond the bound.
