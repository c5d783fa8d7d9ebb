# Three trade-offs of the packet path

Each would weaken a promise or leave the sockets, so it needed a gain above 25% to stay as a switch. Commit b205d07
has all three, behind environment variables. They are prototypes of the **cost**: they verify without faults, and
lack what a failure needs. Their gains are therefore upper bounds.

| Variant | The prototype | What it would give up |
| --- | --- | --- |
| Log headers only | The stamp entry has 64 B per packet, and the leader keeps the records. No edge resends them | A gateway and a leader that die together lose stamped packets |
| Aggregate tokens in advance | A partition asks the shard once per 10 ms and direction, and passes the other packets by their subscriber's bucket. It keeps no account of the grant | A packet can be dropped while another partition holds tokens |
| A shared-memory ring | The leader copies each batch into a ring of 5 MiB, and sends the instance its offset | Leader and instance share a host and memory |

`bench --rate 6250000 --duration 2s`, 32 Zen 3 vCPUs, three alternating rounds, all verified. Busy ns per packet:

| Variant | Store nodes | Instances | Generator | Sum | p50, ms |
| --- | --- | --- | --- | --- | --- |
| None (a48116b) | 1,723\*, 1,203, 1,223 | 1,761\*, 1,420, 1,426 | 872\*, 572, 608 | 4,356\*, 3,195, 3,257 | 137\*, 2.0, 2.0 |
| Log headers only | 1,024, 958, 889 | 1,439, 1,416, 1,283 | 607, 568, 523 | 3,070, 2,942, 2,695 | 2.0, 1.8, 1.8 |
| Tokens in advance | 1,060, 1,175, 1,136 | 1,346, 1,281, 1,262 | 558, 586, 541 | 2,964, 3,042, 2,939 | 1.7, 1.8, 1.7 |
| Ring | 1,737, 1,275, 1,487 | 1,477, 1,350, 1,201 | 695, 600, 608 | 3,909, 3,225, 3,296 | 106, 2.2, 4.1 |

\* The host withheld 3.2% of the CPU time.

- **Headers only** saves 9% of the sum, and 15% on the leaders' CPUs, which set the rate. On another host it
  carried 7 Mpps in three runs while d443616 collapsed in three; that commit still had the scheduling fault of
  `two-cpus-per-partition.md`. Between machines it should gain more, since the follower's copy is most of the bytes
  that locality leaves. That was not measured.
- **Tokens in advance** saves 8% and 0.3 ms.
- **The ring** is slower. I had expected it to save a tenth. The leader lends pages to a socket without copying them,
  but must copy into the ring, whose lines another chiplet has read. Building the entry in the ring was not tried.

None was kept.
