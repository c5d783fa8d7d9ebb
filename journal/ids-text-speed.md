# Matching all public rules on real traffic

## Problem

The detector had been tuned on random payload. Once the HTTP rules loaded, a packet of `mobile` took
9.1 µs with no stream depth, against 1.5 µs for commit 8ec9552 with its 7,284 rules. Its HTTP took 62 µs,
and even its TLS 7.6 µs.

The first guess was the literal scan alone. A timer around each rule's search showed that it was half.
A stream rule has no bound on the distance between its contents, so it cannot wait for its rarest
literal as Suricata does: it must follow `<script` or `src` in every flow. An HTTP packet caused 7.1
searches, and seven regular expressions took 21 µs of it.

The times below are in µs per packet, in the function alone, on a Zen 5 VM with a load average of 25 to
130. Equal binaries differed by up to 50%, and the VM has no cycle counter, so only large steps mean
anything. Each row is one run, or the best of three.

| Change | `mobile` | Its HTTP | Its TLS | Zeros |
| --- | --- | --- | --- | --- |
| 8ec9552, 7,284 rules | 1.5 | 11.8 | 0.84 | 37 |
| All rules, untuned (f07cb4c) | 9.1 | 62 | 7.6 | 61 |
| Hyperscan; whole triggers instead of 8 bytes, and only those of a stage that the stream awaits (7.1 searches to 1.6); no HTTP rules in other flows; repeated bytes skipped. Not measured apart | 3.7 | 34 | 1.9 | 5.0 |
| Hard partial matching if a literal that the pattern requires is absent; short literals searched apart (4acb40f) | 2.7 | 19 | 1.4 | 7.5 |
| An automaton instead of that (4f2b6c3) | 2.1 | 9.0 | 1.2 | 7.4 |
| The rest, each within the noise (0779ded to 6e968af) | 1.4 | 9.1 | | 2.2 |

## The scanner

Hyperscan's compile time, 3.7 s for the public rules, led to a second attempt at a scanner of our own
(6f1c786): shift-and over hashed 3-byte grams. It compiles in 0.03 s, and was slower on text with every set:

| Literals; µs for 1,340 B | Hyperscan on real HTML and JavaScript | Ours | Hyperscan on ciphertext | Ours |
| --- | --- | --- | --- | --- |
| 833, for TCP from servers | 2.7 | 2.9 | 1.3 | 2.3 |
| 2,177, for response bodies | 1.2 | 1.8 | 1.9 | 1.6 |
| 514, for TCP from clients | 0.9 | 3.2 | 0.9 | 1.3 |

So Hyperscan stays. Four groups share each database, and the databases compile in parallel: 1.2 s.

- The two filters for ciphertext stay in front of it, because 90% of the bytes are ciphertext.
- Literals of one or two bytes slowed it from 2.4 to 3.7 µs on text, so they are searched one by one.
  Doing the same for three bytes moved the time and saved none, as did tuning for a smaller cache.
- A ClientHello took 3 to 5 µs instead of 0.6, because literals that end in zeros are confirmed at each
  offset of its padding. Such runs are now cut from the literals, and long ones from the input.
- Giving every later stage of 4 to 7 bytes a trigger saved polling in web pages, but put 277 literals of
  one family of XOR variants into the nibble filter of every upload. Only rules for HTTP or for a few
  ports keep them.

## Unfinished regular expressions

For `/<<[^>]*\/Predictor/` in minified JavaScript, PCRE2 ran from every `<<` to the end of 8 KiB and
backtracked: 80 µs to learn where a match might start. Its JIT compiler was not tried, because step
counts must be equal on every node, including one that forbids executable memory. If a required literal
is absent, no match is complete, and an unfinished one is a suffix of the bytes. A Glushkov automaton of
the pattern up to that literal reads backwards, and usually stops after a few bytes. All stream searches
together went from 11 to 1.0 µs per HTTP packet.

Its property test found an older miss: PCRE2 10.42 reports no partial match for `/.{2}/s` on one byte.
A counted dot is now compiled as `[\s\S]`.

## Costly payloads

Each rule had its own free steps, so a packet that selected hundreds of rules was never charged. They
are now per packet. Nineteen constructed streams from one subscriber (the rules' own literals in random
order, repeated prefixes of patterns, stuffed URIs, pipelined requests, 3-byte segments behind 8 KiB of
retained bytes) still cost up to 600 µs per packet with an empty budget. A lower floor for each rule, a
step limit in the automaton and a limit on retained bytes brought the worst to 270 µs, 13 to 15 times
the mean of HTTP in that run. What remains is each selected rule's floor. Without it, a packet stuffed
with other literals would hide a plain signature. One subscriber who downloaded real web pages at
50 Mbit/s reached no limit.

## Result

Commit 6e968af against 8ec9552, with a seed that no tuning had used:

| Ratio to 8ec9552 | Function alone, three runs | Instance (`bench/ids_cost`), medians of three |
| --- | --- | --- |
| `mobile`, all rules | 0.97, 0.78, 1.05 | 1.13 |
| `mobile`, 7,284 rules | 0.69, 0.34, 0.48 | 0.61 |
| Its HTTP, 7,284 rules | 0.16, 0.09, 0.13 | 0.23 |
| Real HTML and JavaScript files, 7,284 rules | 0.48, 0.24, 0.42 | |
| Zeros, all rules | 0.10, 0.07, 0.06 | |

The instance also replicates the first 100 KiB of each body. Hyperscan has a fifth of the remaining
profile, since it reads a body once as stream bytes and once as `file.data`, and nothing else has over 5%.

With 10,000 address rules a packet takes 0.37 µs, and with one 0.33 µs.
