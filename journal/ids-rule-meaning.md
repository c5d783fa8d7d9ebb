# What a rule's action covers

## Problem

Rules loaded, and then dropped traffic that Suricata forwards. We had assumed that every `drop`
blocks its flow and that thresholds limit only alerts. A server name allowlist dropped the ACK of
every handshake. Traffic between two subscribers alerted twice.

## Method

Five differences had been reported. To find the rest, we read Suricata 7.0.10's source, and ran it
with `--simulate-ips` beside `chainkeeper run` on generated captures. Each case was one to three
random rules (action, header, `flow`, packet keywords, variables, rates, `dns.query`) and three
flows of TCP, UDP, DNS or ICMP. We compared the verdict and the alerts of every packet. Stream
contents were left out, because we deliberately count them differently.

| Program | Keywords | Cases | With any difference | With another verdict |
| --- | --- | --- | --- | --- |
| 8ec9552 | Those of 8ec9552 | 600 | 248 | 195 |
| b101a6b | The same | 600 | 3 | 3 |
| b101a6b | Also `xbits`, `flowint`, `ttl` | 3,000 | 17 | 11 |

Of the 17, Suricata matched `flow:to_server` on an ICMP reply in 12, let a packet's `pass` hide a
flow's `pass` in 4, and tested a host bit before the rule that set it in 1. We kept our results, and
the manual lists them.

## Decisions

**Rule types.** Suricata gives each rule a type, and the type decides whether the action covers the
flow. `classify_rule` does the same (b246bdf). One surprise: a negated address, and so
`$EXTERNAL_NET`, makes an address rule match every packet. We follow that.

**Blocklists after a reload.** Matching address rules only on a flow's first packets would leave
open flows untouched by a new blocklist. A reload counter in each row would fit in two or three
bits, and would miss a flow that is idle for exactly that many reloads. Instead, address rules with
a verdict are tried on every packet, unless a `pass` has matched in the flow. Without that
exception, "pass the handshake, drop everything" dropped what Suricata forwards.

**Between subscribers.** Options:

1. Skip the second pass. The receiver's row then lacks half of the flow, so flowbits fail; and
   behind the NAT only the second pass is `$EXTERNAL_NET -> $HOME_NET`.
2. Let the client's partition inspect both directions. If one of the two rows expires first, each
   side can take the other for the client, and nobody inspects.
3. Inspect both passes, and let a rule act on the second only if its addresses could not have
   matched on the first. It needs no agreement, and costs nothing until a rule matches. Chosen.

**Counts in a blocked flow.** Whether a threshold has blocked a flow is known only to the store.
Later matches of that flow were still counted, which shifted the counts of other flows. Ignoring
every match of a blocked flow was wrong too: the comparison showed that it lost the second rule of
the blocking packet. The store now ignores them only once a later packet has tested the block.

**Release.** A count `by_both` has two addresses, so no index by one address finds all rows of a
subscriber. A release instead increments a generation that is part of the keys, and the old rows
expire unread.

## Result

Of 200 cases of Suricata's test suite, 185 pass, against 47 before, in the unit test and through
`run` alike. Most of that gain is from new keywords. The target was 190. Four more would pass if the
capture reader turned IPv6 packets with IPv4-mapped addresses into IPv4, but `run` would then forward
what a gateway drops. We also considered decapsulating ERSPAN for two cases, and did not: an inner
flow has no subscriber to charge.
