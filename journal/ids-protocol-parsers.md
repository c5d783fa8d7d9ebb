# Protocol parsers whose state is in rows

## Problem

At 8ec9552 the detector skipped 15,438 of the 22,722 public rules; 14,476 rules are for HTTP. A
parser's state must be plain bytes in rows, equal on every replica, because another instance may take
over at any packet. The TCP flow row could not grow: saved state fixes its size.

## Libraries

| Library | Decision |
| --- | --- |
| libhtp | Not used, not measured. A connection is a graph of heap objects with no way to save it. Rebuilding it needs all bytes of the connection so far |
| http-parser | Not used, not measured. Its state is a plain struct, but it is archived upstream, and it rejects what an attacker sends and servers accept, such as unknown methods and spaces in a URI. It has no URI normalization, which is the larger part of the work |
| zlib, Brotli, Zstandard | Used. None can save a decoder, so rows hold the compressed bytes ([ids-http-bodies.md](ids-http-bodies.md)) |
| nghttp2 | Its HPACK decoder is used. The dynamic table is saved as the header block that would create it, and fed to a new decoder. Its session layer is an endpoint, and cannot be saved |
| OpenSSL | Used for MD5, SHA-1, and QUIC's HMAC and AES. Not for certificates: `d2i_X509` of 3.0 took 142 to 186 µs for one RSA certificate in three runs on a busy machine. Reading the DER fields and formatting both names takes 0.20 to 0.24 µs |
| libmagic | Used for `file.magic`, with a fixed database path, because the default also reads the user's files. No public rule needs it |

## State

Five spare bits beside the stream's tail name the parser. That word changes with every segment
anyway. Everything else is a blob that exists only while it differs from the initial state, so an
idle HTTP connection and a TLS flow after its handshake have no further row. A length is stored as the
position where it ends, so skipping a body changes no word.

The released code rewrote one blob with the whole incomplete message for each segment. Only changed
words were replicated, but the work was quadratic. Bytes now go into append-only logs, and each read
of a log is charged to the subscriber.

A released row has parser 0. Its blob is then the start of a message, which detection reads again. A
released HTTP flow is marked as finished, which is the state after a gap, so it resumes at its next
message.

QUIC keeps nothing after a complete ClientHello. A "finished" bit would save the decryption of later
Initial packets, but a second connection from the same port would then hide its name.

## Check against Suricata

A script built one connection from the contents of each of the 14,122 public rules with HTTP buffers,
with gzip and chunking at random. Without flowbits and thresholds, Suricata 7.0.10 inline raised 18,564
alerts and 42d3770 raised 18,570, of which 18,558 agree in rule and flow. The differences that were
examined:

| Cause | Result |
| --- | --- |
| A repeated Content-Length was joined like other headers | Fixed |
| Suricata detects HTTP by the response if the request line has no method, and reads a body after a 101 | Left |
| Suricata has no `file.data` for the body of a GET | Left: we match more |
| A payload keyword beside a buffer sees chunk sizes in Suricata, and the decoded body here | Left: one text serves both |
| Suricata did not match three messages with an empty or malformed header, or an unknown method | Left |

## What went wrong

- The fast path for ciphertext tested "the flow is TLS and this stream is not parsed". After STARTTLS
  that is also true of the server's stream before its first record, so its certificate was missed.
- A header block was joined in the buffer that still held its cut CONTINUATION frame.
- Detecting unknown HTTP methods made any first word, such as `good`, take a blob, and a full quota
  then dropped it. It now applies only if there are HTTP rules.
- Marking a flow as `failed` at the server's first bytes raised its delta from at most 32 to 37 B.
