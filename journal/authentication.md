# Authenticating commands whole

The datagram tags and the TLS records below were [replaced by AES-GCM](link-encryption.md).

## Problem

The cluster key covered the opening of a connection and the first 256 bytes of a datagram. Someone on the
path could send any request on an open connection, or overwrite the packets of a gateway's frame with
`unblock`. Commands take both routes: requests to the controller use TCP, and commands to functions are
edge records in UDP.

## Connections

| Option | Result |
| --- | --- |
| A tag on each message, after the existing challenge | Not built. It would be a protocol of our own, with no confidentiality |
| TLS on the socket, or in the kernel | Not built. The connection would need a second input and output path beside the one that lends pages |
| **TLS 1.3 records inside the existing frames** (23012d7) | Chosen. OpenSSL works on memory buffers, and its handshake replaces the challenge, with the same three messages |

The pre-shared key is a keyed hash of the first message, which binds both incarnations to the session. Two
packet-path nodes agree on plaintext by ALPN, which the handshake authenticates, so a third party cannot
downgrade another link.

The frame around the records is not authenticated, which has two consequences. A message carries its size
inside TLS, or it could be cut at a record boundary. And a TLS link lends no pages, because a forged receipt
would make the kernel send their next content.

## Datagrams

| Option | Result |
| --- | --- |
| A tag in each command record | Not built. The command could still be overwritten by a packet, and its sender would be told of success |
| Commands over TLS to the leader | Not built. It needs a second exactly-once path, with its own failover |
| DTLS | Not built. It adds a handshake to each leader change, and the stream already refuses repeats |
| **Tags over every byte for edges that send commands** (1932e6b) | Chosen |

Such an edge sets a flag in the header, which every tag covers. Both directions then use libsodium's keyed
BLAKE2b over the whole datagram, and a leader refuses a command from any other edge. That test is in the
pass that already counted the records.

## The packet path

The rule was to make full authentication the default if it costs under 5%. These are three alternating runs
of `bench --flows 400000 --rate 2000000 --duration 2s` on 32 idle cores, shortly after 23012d7. The figures are
the busy time of all processes per packet.

| Variant | Run 1 | Run 2 | Run 3 | Increase |
| --- | --- | --- | --- | --- |
| Default | 3.42 µs | 4.42 µs | 4.61 µs | |
| TLS on every connection, with the hash of datagram bodies removed | 5.79 µs | 6.36 µs | 6.76 µs | 44 to 69% |
| `CHAINKEEPER_AUTHENTICATE_PACKETS=1` | 7.77 µs | 8.41 µs | 8.85 µs | 90 to 127% |

So it is off by default. The middle row shows that no faster datagram hash could change that: a payload
crosses two connections, and TLS encrypts, decrypts and copies it on each. The host disturbed that row's third run.

## Left as it is

Up to 2b51db1; it is [now the default between hosts](bugs/unauthenticated-links.md). By default the links among store nodes and instances can still be altered, and a log entry there can hold
anything. Tagging only the commands in the log would not help, because a forged delta lifts a block just
as well.
