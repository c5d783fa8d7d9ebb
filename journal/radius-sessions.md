# Sessions from RADIUS accounting

## Problem

A Start must end the previous holder's state, and set a plan and an identity. RADIUS clients repeat requests,
to any listener, and a repeated Start must not end the flows of the holder that it announced. So something
must remember each address's session, through every failure.

## Where the sessions live

Only the last option was built.

| Option | Why not |
| --- | --- |
| In the listener | A restart or a second listener executes a repeat |
| The listener asks, then sends `release` and `set-plan` | Not atomic: two listeners can both get the answer "new", and a packet between the commands has the wrong plan |
| A table that the runtime keeps in every function | Four copies, and a function that `reload` adds would decide differently |
| A function of its own, before the NAT | A call or a hop for each packet. The look-up would also have to join two kinds of event, and a session's start can be in a file that was deleted weeks ago |
| **In the NAT** (813dba7) | Chosen. It is always first, so its decision reaches the later functions as an action, at the same stamp. The price is that a chain without a NAT cannot use RADIUS |

The NAT writes the identity into each `nat_block` event. A Start releases every block, so a lease has one
identity, and the look-up's handling of gaps, recoveries and restores needed no change.

## Which requests are late

This was the design of 2b51db1. The files `bugs/radius-*.md` say what replaced it, and `proof-of-identity.md` what replaced those.

Sessions are ordered by their start, and not by the time of the request: a gateway can send the Stop of a
stale session after its successor's Start. RADIUS times have whole seconds, so a row also keeps the IDs of
four ended sessions. Two unknown sessions of one address that start in the same second count in arrival order.

The first design treated an Interim-Update of an unknown session as a Start. That would have reset every
subscriber's connections once when an operator turns accounting on. It now keeps the flows, and renews
their leases with the identity.

Accounting-On and Accounting-Off end nothing. That would need a scan of every partition by gateway, and
the next Start of each address ends its state anyway.

## Results

`HandoverTest` in `tests/scenarios/radius_test.py` gives each session one of three plans, whose buckets admit
one, two or three packets, and then sends four through a gateway. An inherited bucket would admit none. One
Stop in five is lost, and one handover in ten is followed by three repeated or late requests.

For these three runs at f8019dd it had 16 partitions and two listeners. It first opened 400,000 sessions
at 5,000 per second. Then 150,000 addresses changed hands in 30 s on the idle machine, beside 200,000 packets/s from
`bench-routers`. Meanwhile it killed a listener, three instances and a store node, and paused another store node.

| Seed | Attaches/s | Requests | Retransmitted | Response p50; p99; longest |
| --- | --- | --- | --- | --- |
| 2 | 4,998 | 315,180 | 133 | 2.2; 10.0; 507 ms |
| 3 | 4,998 | 314,556 | 76 | 1.7; 4.1; 504 ms |
| 4 | 4,998 | 315,281 | 84 | 1.6; 4.3; 503 ms |

The longest response is the client's retransmission timeout. In each run all 550,000 sessions had their own
plan, and a block with their identity; ten of them also went through `events --public-ip`. The listeners used
0.7 cores together.

The cost for packets is ten instructions. In callgrind, `bench --in-process` took 5,717 per packet at
c97bd5a without 23012d7, and 5,727 at 96101a9. The busy time of a cluster cannot resolve that. At 4 Mpps and 400,000
flows, alternating trials of 1.5 s gave 2.32, 2.35 and 2.19 µs before, and 2.58, 2.33, 2.33 and 2.18 µs after.
