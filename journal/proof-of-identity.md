# Naming a person only on proof

## Problem

At af29a0e the NAT decided at each request who held an address, wrote that name into `nat_block`, and the look-up printed it with
status 0. After an accounting outage that was the previous holder. The 52 entries `bugs/radius-*.md` each added a case to the ordering
code, which grew to 2,493 lines, eleven tables and a follow-up protocol in the public API. 28 expected-failure tests remained. Most of them
stated their own proof: another history has the same requests and needs the opposite result.

## Options

A Python model of one address (2,500 histories and 50,000 look-ups per row) compared two rules before any C++ was written.

| Option | Wrong names | Why |
| --- | --- | --- |
| More cases in the NAT | Not measured | The order is not in the input, and a name that is written cannot be taken back |
| A watermark: answer once every request must have arrived | 203 with 5% outage; 1,185 with a clock 10 s ahead | Clients give up, so silence proves nothing |
| Refuse incomplete requests | Not built | It loses evidence, and some clients end the subscriber's session |
| **Archive the requests, and name a person only between two of their own** | 0 within the assumptions | Chosen. Only received requests prove anything |

The packet path still needs a plan and a time to end flows. It keeps one row per address (`session_owner.cc`), whose errors cost one
release or a plan until the next update, and never reach a look-up.

## Where the product differs from the model

| Choice | Reason |
| --- | --- |
| Every Interim-Update is archived, not one per 30 minutes | Otherwise the operator would wait up to 30 minutes for a proof that the client has already sent. It also makes a copy of the last request in each `nat_block` unnecessary, except for a client without updates whose session outlasts the retention |
| `latest` comes from the stamp, and `earliest` from the earlier of the stamp and the listener's clock | The model had one clock. A listener whose clock is 20 s behind would date Bob's Start within Alice's session |
| The session's records on other addresses count | Without them a session that leaves and returns is proven for the time in between. So the archive is also indexed by `session_id` |
| Contradictions are ordered by their best estimates, not only where provable | The provable order never applies to an undated client. "May lie between" was rejected: the next holder's Start in the same second would void every Stop |
| The assumptions are NAT keys, copied into each record | A flag of `events` can be forgotten, and two listeners' flags can differ |
| Bearers need no option | The row keeps the open sessions of one IMSI. A Stop releases if it ends the last one or has the indicator, so clients without the indicator work too |
| The live rule trusts a timestamp up to 300 s from the arrival, not 30 s | An unchanged repetition after an outage is more likely than a clock that is set back by under 5 minutes |
| Nobody is named before their first request, although Acct-Session-Time suggests it | A session can get an address later, and `confirmed_until` would have no meaning |
| A look-up of an IPv6 address or an IMSI never exits with 1 | No file proves that no request was lost |

An outdated restore clears the owners only for a set that is marked as consumed. A mere copy keeps them, or a moved set would lose them.

## Delays

A reported delay gave status 3 whenever the identity of a lease had changed within it, and it extended every other doubt about the identity
for up to `--edge-timeout`. A lease now has no identity, so status 3 needs another private address, or missing events, on that block
within the delay. A name waits for the delay's end only if the subscriber had the block before the person's first request, or within 50 ms
of a handover. An unconfirmed name waits only if the archive knows another holder.

A pause or a kill alone did not reproduce the reported status 3 at af29a0e. It took a kill under traffic, whose delay lasts for 30 s, and then an
Interim-Update that added an identity, or a Start during a pause. The first version of the new rule measured the delay from the start of the proof,
which is 1 to 2 s after the lease's. That withheld the proof of every session that began in those 30 s.

A packet that leaves after its lease's release, with no later holder, still has status 3. Printing the private address alone would invite
a look-up of that address at that time, which gives the next person.

## Inherent limits

| Limit | Two histories with the same input | Safe side |
| --- | --- | --- |
| An open session | Alice still has the address; or her Stop and Bob's Start are lost | `unconfirmed_identity` |
| A repeated undated Stop with a reused ID | It repeats the first session's Stop; or it ends the second | The flows end; no name |
| A client without Acct-Session-Time that reuses IDs | One long session; or two, whose inner requests are lost | No `identity` |
| A session's last second | Event-Timestamp is rounded down, and may be ahead | No `identity` |

**Independent model-run review:** checked; all four proofs hold, and each withholds `identity`. The second also ends flows, which is safe for the next holder and not for the present one.

A fifth, which a later model-run [review](review-of-the-speed-work.md) has checked: a session without Interim-Updates that outlasts `--retention`. The remaining files have only its Stop, whether it had
the address all along or moved there. Recording its Start again each day would not prove it: the requests that could contradict that Start are removed too,
and only the live row, which can be wrong, has seen them. The look-up gives no `identity`.

## Results

`CHAINKEEPER_SEED=1000 CHAINKEEPER_HISTORY_COUNT=300 radius_test --gtest_filter='*NamesOnly*'` passes datagrams through the parser, the NAT, the
event files and the look-up. In 18 profiles it compared 3.7 million answers with the generated truth, and no `identity` was wrong. *Normal* has sessions
of 30 minutes, updates every 5 minutes, 2% loss, dual stack and bearers. *Stress* has sessions of 20 s, gaps of 1 s, 30% loss, 10% outage, moves and anomalies.

| Client (about 120,000 packets each) | Proven | Unconfirmed, right | Unconfirmed, another person |
| --- | --- | --- | --- |
| Normal | 99.90% | 0.07% | 0.00% |
| Normal, no updates | 99.89% | 0.08% | 0.00% |
| No loss, a move at every tenth update | 92.3% | 5.1% | 0 |
| Undated, moves | 96.3% | 3.4% | 0.00% |
| 5% outage, moves | 95.2% | 4.0% | 0.01% |
| Clock set back by 1 h | 34.2% | 0.5% | 0.00% |
| Backups and `recover` | 80.9% | 1.9% | 0.01% |
| Stress, reused IDs | 65.6% | 14.0% | 0.00% |
| Stress, undated, reused IDs | 7.2% | 15.0% | 0.04% |
| Stress, clock 10 s ahead | 8.0% | 29.9% | 0.08% |

A move costs the time since the last update on the old address, since nothing dates the move. Four mutations each failed this test: ending a proof
at `latest` (10 profiles), dating by the listener's clock (2), trusting a clock that is ahead (1), and ignoring contradictions and the session's start (7).

`CHAINKEEPER_LOOKUP_COUNT=5000 python3 -m unittest tests.scenarios.identity_lookup_test` runs real processes and `radclient`, on a busy machine. Sessions last 2 to 16 s,
a fifth of the time is an accounting outage, and it kills or pauses listeners, an instance, store nodes and the gateway. A second
case restores a backup and runs `recover`.

| Run of 5,000 look-ups | Wrong `identity` | Proven | Unconfirmed, right | Unconfirmed, another person | No name | Status 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Faults, seed 1 | 0 | 2,745 | 813 | 360 | 1,078 | 4 |
| Faults, seed 7 | 0 | 2,795 | 745 | 460 | 991 | 9 |
| Faults, seed 5, blocks reused after 1 s | 0 | 2,728 | 859 | 398 | 1,010 | 5 |
| Backup and `recover`, seed 3 | 0 | 3,567 | 624 | 0 | 781 | 28 |
| The same, seed 4, blocks reused after 1 s | 0 | 3,643 | 562 | 0 | 739 | 56 |

An unconfirmed name is that often another person's because whole sessions fit into the outage of 22 s, and leave no request.

The second case found two omissions of `events --imsi`. It took a block's last `release` as final, which a restore or a `recover` can undo. And it searched for
leases only during the sessions that it printed, which a delay can shorten.

