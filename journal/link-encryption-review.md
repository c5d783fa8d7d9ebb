# Review of the link encryption

A model-run review of [the construction](../src/net/traffic_cipher.h) and of its code in `src/net`, by a reviewer who wrote neither. It is a reading, not a proof or an outside audit.

| Question | Finding |
| --- | --- |
| Can a nonce repeat under a key? | No. A secret depends on a random 96-bit ID, and an ID gets one non-zero challenge, so no input restarts a counter. The notices of the second thread have their own secret, behind a lock that a signal handler only tries |
| Replay to the same receiver, after its restart, or after it has forgotten the session | Refused: by the window, which moves only after the tag is verified; by a new random challenge in the other two cases |
| Replay to another receiver, or reflection | Refused, because both addresses are in the secret, in order |
| A replayed or requested challenge | It is bound to an ID that nobody can predict, and a known session gets none. At worst it costs the sender one round trip |
| Unauthenticated fields | The size is covered by GCM's length block, the channel and the ID by the secret, and the counter by the nonce |
| Usage limit | 2^38 bytes per key, below the 2^38.5 of RFC 8446. The secret nonce mask gives the same margin against attacks on many keys as TLS 1.3 has |
| Downgrade to plaintext | ALPN is in the authenticated transcript, and both ends must allow it |
| State or amplification from forged input | None, but for at most three channels of a known session. A challenge is no larger than its cause |

Two limits follow from the design:

- Datagrams have no forward secrecy. The ID and the challenge are public, so whoever later gets the cluster key can decrypt a recording. Connections have it, through X25519.
- An attacker on the path can withhold a whole session and deliver it later, for as long as the receiver's challenge is unchanged. That equals a long delay, which the protocol must tolerate anyway.
