# A reload that removed a function lost the packets that it had refused

**Found by:** an independent model-run test of the record of clients' packets.

**Symptom:** A gateway received nothing for 2.5 s. One reload added an IDS, and another removed it. 34 to 39 segments of a
bypassed download were dropped as `lost_in_cluster`.

**Cause:** A `Resumption` named the function that had refused the packet. No function saw the packet before that one, and
only that one repeated the translation.

**Fix:** A `Resumption` names the functions that have seen the packet, and every other one sees it. The parser stage
repeats the rewrites, so they need no function. Forwarding the packet at the edge was rejected: the later functions, and
the replacement of a removed IDS, would not have seen it.

**Test:** `ResumptionTest`. Its three cases with a changed chain fail without the fix.

**Rerun:** The reproducer loses no segment.

**Cost:** A `Resumption` has 16 bytes instead of 12. Speed not measured.
