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
| The main job | 46eaca09 |
| The sizing. At 4.64 Mpps a packet took 2.3 µs in the instances, 1.3 in the store nodes and 0.8 in the generator, on Zen 3 | dd680369 |
| 30 million flows | 04d05fa7 |
| The gateway | 438b3252 |
| The promise checks; the repeated scenarios; the earlier check | 7fa72d9d; 27114306; b526d4a8 |

The sizing for 40 Gbit/s assumes that a host receives about 1,800 B and sends 1,050 B per packet that it leads: 110,000 packets/s, or 165,000 with a domain down.

## Result

The manual has about 29,000 words on 32 pages instead of 35. Most of the cut came from the operator's pages, which fell by 40% once each task stood in one place.
The function pages lost only 9%, because nearly all of their text is keys, promises and differences from Suricata. A comparison with the earlier text
afterwards found 16 promises and limits that the first draft had dropped, and they were put back.

## Version numbers

The first three releases all print 0.1.0, and so do their packages.

| Option | Result |
| --- | --- |
| Call them 0.1.0, 0.2.0 and 0.3.0 | The manual would contradict what an installed program prints |
| Call them 0.1.0-1 to 0.1.0-3, and this one 0.2.0 | Chosen. The protocol that `--version` prints tells them apart, and APT sees an upgrade |

The SDK's CMake package required the same minor version, so every project with `find_package(chainkeeper 0.1)` would have failed to configure. It now requires the same major version.
