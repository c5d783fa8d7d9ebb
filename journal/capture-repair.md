# Reading imperfect captures

## Problem

Three reported captures failed: one ended within a record, one had an IP length of 0 from segmentation
offload, and one was in PPPoE, whose frames were skipped as not IP. Snapped packets, loopback segments
above the packet limit, and gzip each stopped a run too. tcpdump reads them all. See 7d58016.

## Decisions

| Input | Options | Choice |
| --- | --- | --- |
| A snapped payload | Skip it, or fill it with zeros | Fill. Skipping removes exactly the large packets, so byte counts are wrong and answered flows look failed. The IDS sees zeros that were not sent, so the repair is counted |
| A segment above 65,360 bytes | Skip it, or split it | Split, as the network card would. A skip is a gap in the stream |
| A record longer than the rest of the file | Always the end of the file | Only up to 1 MiB. A damaged length would otherwise hide every later record behind a count of 1 |
| Link layers | libpcap | It has no call that returns a frame's IP offset. The decoders run in a loop, since nested labels would overflow a recursive one's stack |

Frames of 28 link types and encapsulations were built by script. The reader found the packet in all, and
Debian's tcpdump in 22, which confirms those layouts. The other six (PPP with a direction, raw MPLS,
802.1ah, FabricPath, VN-Tag and 802.1BR) have no independent check.

The first test for a snapped header accepted 20 bytes of IPv6, because an incomplete header counted as
0 bytes. A test that cuts at every length found it. The fuzzer, which now also wraps its input as one frame of any link
type, found nothing in 1.4 million inputs.
