# Budgets for alerts

## Problem

One subscriber who repeated a signature wrote 4.2 GB of events in 20 s. The reported case of 401
packets and 16 rules has 1,638,400 matches, and never finished.

## Events

A single bucket per subscriber lets a flood hide every other signature. Budgets per signature alone
are bounded only by the number of rules. So there are three accounts: flow and signature, subscriber
and signature, and subscriber; and each signature keeps 8 alerts that no flood can take. Accounts
are fixed minutes rather than token buckets, because the row's expiry is then the moment to report
the rest.

The first limit per flow was 256. A public test case drops 421 packets of one flow and expects an
alert for each, so it is 1,024.

Alerts of rules with a threshold are decided in the complete phase, which shares no table with the
process phase, so they have a second budget. Charging their matches instead would keep a high count
from ever being reached. One shared operation now carries all matches of a rule in a packet, where
there had been up to 256 operations.

## CPU time

Three runs each of the reported case, on a machine with a load of 45 to 50 on 32 cores:

| Version | Traffic time | False failovers |
| --- | --- | --- |
| Budgets only (014fd29) | 278 to 392 ms | 2 in each |
| Further occurrences of a plain literal are only counted (deaf9dd) | 55 to 60 ms | 0 |

Two other options were rejected unbuilt. Charging each occurrence to the subscriber's step budget
would let a flood starve the parsers and the other rules. Ending the search once the budget is spent
would lose the count. Rules that are not a plain literal do end their search, after a bound per
packet, and `step_limit_hits` counts that.
