# Reading rules as Suricata does

## Problem

One malformed rule stopped a whole feed, several valid spellings counted as malformed, and some payload
keywords meant something else than in Suricata. The known cases came from reports, so more were likely.

## Finding the differences

Suricata's content inspection and its `byte_*` keywords were read against ours (b577fc2). Then 2,000 random
rules of one to three payload keywords ran on 60 random datagrams each, in Suricata 7.0.10 and here:
19,204 alerts against 19,513, with 39 rules that differed. There were three causes, and ours is kept for
each, because it is what the keyword's documentation says:

- A negated `endswith`, where Suricata looks only at the first occurrence.
- A range of `distance` and `within` that lies wholly before the buffer.
- A `byte_jump` to exactly the end of the buffer, which later versions of Suricata accept too.

## What stops a load

Skipping every bad line would let an error page replace a feed. So the load still fails for a file in
which no line resembles a rule, and if nothing loads although some rule is malformed. An empty or
truncated download passes both tests, so `reload` compares the counts. It loads the running
configuration again for that. Storing the count would have changed the saved format, and would be wrong
after an upgrade that supports more keywords.

## Negations

A negated content that had occurred once disabled its rule for the rest of the stream, so one harmless
request hid every later attack on a connection. Suricata forgets it with its chunk. Following the latest
occurrence would cost a search and a replicated write for each. Instead an occurrence hides the rest of
its block of half of `match_span`, and the next block: one search per 4 KiB, with a result that no cut
changes.

## Many prefixes

`check` with 10,000 subscriber prefixes was stopped after 25 s. It compared each interval of
`$EXTERNAL_NET` with each prefix, for each rule. A binary search, once for each distinct set, took 0.4 s.
