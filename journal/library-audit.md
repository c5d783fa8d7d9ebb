# Audit against the libraries' documentation

The code was read against the manual pages of Debian 12 (`accept(2)`, `udp(7)`, `socket(7)`,
`signal(7)`, `pcre2api(3)`, `pcap-savefile(5)`), etcd's maintenance guide, Vectorscan's compiler
limits, and the issue threads named below. The versions were etcd 3.4.23, cpp-httplib 0.11, PCRE2
10.42, Vectorscan 5.4.9 and libpcap 1.10.3. *Seen* means that the fault occurred before the fix; the
other rows come from reading.

## Mismatches

| Library | Fact | Effect | Seen | Fix and test |
| --- | --- | --- | --- | --- |
| etcd, httplib | httplib fails at the end of the gateway's error replies, after the status and the body. The likely cause is their HTTP trailer | Every refusal, such as "database space exceeded", read as "no reply". The old test required only some exception | Yes | Use the partial response. `EtcdTest.ReportsARevokedLease...`, `...OutlastsAFullQuota...` |
| etcd | A range reply is built whole, and the gateway of 3.4.3 returns at most 4 MiB (etcd issues 11327 and 14997) | Reading a 100 MB configuration exceeded the 2 s timeout, and the new controller was elected twice, presumably after its lease had expired | Yes | One request per part, with lease renewals. The test has 5.5 MB; 100 MB was run once |
| etcd | A request has at most 1.5 MiB | A larger description, from some 90,000 prefixes, would be retried forever and block every command | No | The controller refuses it. `EtcdTest.StoresTheLargestSpec...` |
| PCRE2 | `PCRE2_INFO_MAXLOOKBEHIND` does not add up nested lookbehinds | A stream kept too few bytes, and missed the alert | Yes | An upper bound from the pattern. `IdsPayloadTest` |
| Vectorscan | `hs_scan` refuses a null pointer, even with a length of 0 | An exception that depends on whether a buffer was ever allocated. No input that causes it is known | No | Skip empty buffers. `LiteralDatabaseTest` |
| libpcap | A reader cuts frames to the file's snap length | 65,535 is less than the largest IPv6 packet. Replay refuses such packets earlier | No | 262,144. `CaptureWriterTest.LibpcapReads...` |
| libsodium | `sodium_init` must precede every other call | Without a cluster key, `crypto_shorthash` ran first | No | Call it. No test, because no result differs |
| Sockets | `socket` fails with `EMFILE` | The exception ended the node, with all its replicas | Yes | Treat it as a failed connection. `SocketTransportTest.NeitherThrowsNorSpins...` |
| Sockets | After `EMFILE`, `accept` leaves the connection queued | The loop would spin, with no message | No | Log it, and ignore the listener for 500 ms. The same test |
| Sockets | The usual soft limit is 1,024 descriptors | Too few for the controller of a large cluster outside systemd | No | Raise it to the hard limit. `limits_test.py` |
| Sockets | TCP connects a socket to itself if it draws the destination as its source port | Without a key, messages for a dead local peer would return as if from that peer | The connection | Close it. `SocketTransportTest.NeverConnectsToItself...` |
| Sockets | `UDP_SEGMENT` fails with `EIO` on a device without checksum offload (envoy issue 21200, quic-go issue 3911) | The VXLAN gateway would lose every run of datagrams. Node ports already fell back | No | Send them singly. `VxlanInterfacesTest.SendsPacketsSingly...`, which provokes `EINVAL` instead |
| Sockets | `rmem_max` and `wmem_max` cap the buffers silently | Loss in bursts, with no hint at the cause | The cap | A warning. `limits_test.py` |
| Signals | `poll` fails with `EINTR` in spite of `SA_RESTART` | A signal to the supervisor would fail the start of a child | No | Repeat the call. No test |

## Checked, and correct

| Library | Subject |
| --- | --- |
| etcd | Omitted defaults (`succeeded`, `kvs`, `value`, `TTL`) and integers as strings. A transaction stays far below 128 operations. A compacted watch is cancelled, and the key is then read again. An expired lease renews with no `TTL`. Under a `NOSPACE` alarm the elected controller keeps its lease, and saves afterwards |
| httplib | Debian builds it with `poll`, so descriptors above 1,023 work |
| Vectorscan | Triggers are cut to the stream tail, far below the limit of 16,000 bytes per expression. Each thread has its own scratch space, grown for each database. Match indexes are sorted. Block mode keeps no state that depends on the CPU |
| PCRE2 | A return value of 0 (a short vector) is a match. Heap, match and depth limits count as an exhausted budget. UTF cannot be switched on by a pattern |
| libpcap | Chainkeeper parses and writes the files itself, with unsigned seconds, and checks the stream's error state |
| libsodium | Key and tag sizes are within BLAKE2b's range. Tags are compared in constant time. `sodium_hex2bin` must consume the whole text |
| Sockets | Partial reads and writes keep their offsets. `SIGPIPE` is ignored, as `splice` needs. Datagram buffers have 64 KiB, so `MSG_TRUNC` cannot occur. A segmented send has at most 64 segments and 65,507 bytes. `ENOBUFS` on UDP is loss, which the protocols repair. An ICMP error can fail one call at most, and no loop ends on it |

## Wrong guesses

- The 4 MiB limit of replies does not exist in etcd 3.4.23: a configuration of 5.5 MB passed before
  the fix.
- httplib was expected to use `select`.
