# After a reload, signatures of a bypassed download passed a new IDS

**Found by:** an independent model-run test of the record of clients' packets.

**Symptom:** A gateway was cut off for 6 s while a reload added an IDS. Five signatures that were sent after the reload, each
across two segments, raised no alert, and passed a `drop` rule.

**Cause:** The gateway sent headers until its waiver expired, and whole packets afterwards. The IDS refused the former, and
started the stream at the first whole packet. The refused packets got second stamps, lay over 64 KiB before that start, and
were inspected alone.

**Fix:** A frame that omits payloads names the reload that its waivers follow. The leader discards it after a later reload,
and reports that reload in each datagram. The edge then sends that frame and the later ones again, whole and in order.
Starting the stream at the first refusal was rejected: the overtaking packets can exceed `max_out_of_order_bytes`.

**Test:** `PayloadBypass.FramesInFlightDuringAReloadKeepTheirOrder` and `NewLeaderStampsNoOmissionFromBeforeAReload`.

**Rerun:** The reproducer gets five alerts, and with a `drop` rule forwards no signature.

**Cost:** 8 bytes in each ingress frame, and in each egress datagram instead of each egress frame. A reload makes an edge
send its frames in flight twice. Speed not measured.

The leader cannot tell which flows a release or an expiry affects, so those have [another fix](release-reorders-bypassed-flow.md).
