# A manual under 30,000 words

## Problem

The README and `docs/` had grown to 39,026 words. Each fix had added its special case, so a reader who wanted to restore a backup also read the
byte layout of a snapshot, and the steps of a planned stop were divided between two pages.

## Options

| Option | Result |
| --- | --- |
| Shorten sentences, page by page | 6% less. Two of the cuts made a promise vaguer, and were reverted |
| Give each page a reader, a task and a word budget, and write it again | Chosen |

A page keeps the commands of its task, every chain-file key, and each promise with its limits. Flags are in `--help`, byte layouts in the headers
of their code, and thresholds of mechanisms in those headers or in the journal file of their design.

## The builds behind the figures

The manual names versions. These commits of 0.2.0 were measured when the pages were rewritten:

| Figures | Commit |
| --- | --- |
| The main job. At 4.64 Mpps a packet took 2.3 µs in the instances, 1.3 in the store nodes and 0.8 in the generator, on Zen 3 | dd680369 |
| 30 million flows | 04d05fa7 |
| The gateway | 438b3252 |
| The promise checks; the repeated scenarios; the earlier check | 7fa72d9d; 27114306; b526d4a8 |

The sizing for 40 Gbit/s assumes that a host receives about 1,800 B and sends 1,050 B per packet that it leads: 110,000 packets/s, or 165,000 with a domain down.
