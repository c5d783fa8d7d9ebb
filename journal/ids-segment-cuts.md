# Matches that depended on segment boundaries

## Problem

The same bytes, sent whole and cut, gave different alerts for four kinds of rule. The property tests
had drawn only patterns of fixed length and distances of 0 or more.

## Patterns of variable length

PCRE2's soft partial matching prefers any complete match to a partial one. On `powershell.e`,
`/powershell(\.exe)?/` matched `powershell`, the next content failed, and no bytes were retained.

| Option | Result |
| --- | --- |
| Hard partial matching in every open window | Not built. It is exact, but delays `/id=\d+/` to the reply, so a `drop` rule would forward the request, and it loses a `.*` that outgrows `match_span` |
| After the later checks fail, repeat with hard partial matching from the start of the match | Not built. It misses a partial match that starts earlier, as in `/a very long name ends\|name/` |
| **Repeat from where the search started** | Chosen. A match whose later checks fail costs its steps twice, and other searches cost nothing more |

A match that more bytes could lengthen therefore still counts at once, and a cut can change the
number of alerts. The manual lists this under "Match bounds".

## Negative distances

A stream retained only the lookbehind of the stage that it was waiting for. The window in which that
stage matches is also searched for the later stages and for the next occurrence, and those lacked
their bytes. Each stage now retains the largest of these lookbehinds, less its own minimum length.
This is computed when the rule loads. Joining such stages into one would have bounded their distance
by `match_span`.

An occurrence could also end before its first content, and was then found again until the step
limit. A chain now ends after the start of each of its stages. The first version kept that bound
only within one search, and alerted twice when a later segment decided the last stage. It is now
stored in 15 unused bits of the 16-byte cursor, which is exact for distances down to -32,767.

## Payload keywords before `tls.sni`

They saw whatever had arrived with the name, and now see the stream up to the end of the
`server_name` extension. Waiting for the whole ClientHello would delay a drop and store every
ClientHello that spans two segments. No public rule that loads has such a keyword.

On TCP port 53 only the DNS parser ran. Choosing the parser by the first two bytes would let a DNS
message of 5,635 (`0x1603`) bytes hide all later queries, so both parsers run there.

## Result

Two new property tests compare whole and cut streams, with one rule in each detector, because bytes
that another rule retains hide these defects. Both failed before, and passed with 6,000 seeds
afterwards. They run 200.

The same 7,284 public rules load. With them, `bench --in-process --threads 1 --flows 100000` gave
444, 524 and 422 ns per packet in the detector before, and 386, 435 and 396 ns after, alternately on
a busy machine and without the stored bound. The unchanged NAT varied as much.
