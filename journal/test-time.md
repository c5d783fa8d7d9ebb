# The CPU time of `scripts/test`

## Problem

`scripts/test` must finish within 90 minutes on two cores, which is 10,800 CPU seconds. Every source
file is parsed by a release build, a sanitizer build, a fuzzer build and clang-tidy. From the
per-file times below, 220 source and 130 test files would have taken about 11,200 s before any test
ran.

## Options

CPU seconds for one file, single runs on a loaded EPYC VM.

| File | `-O2` | `-O0` | Sanitizers, `-O1` | Sanitizers, `-O0` | clang-tidy | With delayed template parsing |
| --- | --- | --- | --- | --- | --- | --- |
| `tests/unit/nat/pool_test.cc` | 11.8 | 5.9 | 22.1 | 7.3 | 16.5 | 11.7 |
| `src/functions/nat/flow_table.cc` | 3.8 | | 6.8 | 5.0 | 12.5 | 9.3 |
| `src/raft/raft.cc` | 1.4 | | 2.6 | 2.2 | 6.4 | 4.0 |

- **Test sources at `-O0`:** taken, except for the simulator. The code under test stays optimized.
- **One build for sanitizers and fuzzers:** taken. It saves a build of `src/`, but the coverage
  callbacks slow the tests: the unit tests take nine times as long as in the release build.
- **`-fdelayed-template-parsing` for clang-tidy:** taken. No single check dominates (the largest is
  8%); the time goes into matching the library headers again for each file.
- **Precompiled headers:** 0.7 to 4.8 s less per file and build. Not taken: they hide missing
  includes, and need special settings for ccache and clang-tidy. This is the next step if the budget
  runs out.
- **Unity builds:** at first not tried, because names in the unnamed namespaces of different files
  would collide. Taken later for the linter and the sanitizer build; see below.

## Result

A fresh clone with 304 source files, before the simulator was added, on 8 cores that other jobs also
used:

| Stage | CPU seconds |
| --- | --- |
| `release`: build and 529 tests | 1,506 |
| `sanitize`: build and 485 tests | 2,445 |
| `fuzz`: ten fuzzers | 99 |
| `lint` | 2,230 |
| Total | 6,280: 52 minutes on two cores, by division |

## One translation unit per module

At 348 source files the linter alone took 2,850 CPU seconds, and the projected total was about 75
minutes and growing. The guess about collisions was too pessimistic: there were about fifteen, and
three were real duplicates. Single runs on a loaded machine:

| Step | CPU seconds, per file | Per module |
| --- | --- | --- |
| `scripts/lint` | 2,850 | 1,140 |
| Building the `fuzz` preset | Not timed alone; 2,445 with its tests, at 304 files | 1,180 |

The release build still compiles each file alone, so it finds missing includes. Two clang-tidy checks
cannot work on a merged unit, and get a second pass over the files that could fail them. Seeing
across files, clang-tidy also found a destructor that could throw.

Each stage was then timed in a fresh clone, confined to two cores with `taskset`, while other jobs
used the rest of the machine. These are three runs, and the `release` stage is from an earlier commit
with 664 of the 704 tests.

| Stage | Wall time, seconds |
| --- | --- |
| `release` | 1,365 |
| `sanitize` | 916 |
| `fuzz`, one fuzzer at a time | 136 |
| `lint` | 580 |
| Sum | 2,997: 50 minutes |

## Overlapping the stages

At 774 source files a run took 28 to 31 minutes on 32 cores. The stages ran in sequence, each Python test reserved 8 CPUs although it mostly
waits, and 14 tests ran alone for 8 minutes.

| Change | Effect, from single runs on a loaded machine |
| --- | --- |
| The sanitizer build, the fuzzer build and the linters run at low priority beside the cluster tests | They use the CPUs that those tests leave idle |
| Python tests reserve 2 CPUs; the fault matrix and the gateway demos 8 instead of the machine | The cluster tests take 6 minutes |
| Test sources at `-O1`, in units of six files | `LeaseHistoryTest.AgreesWithAModel...` takes 6.7 s of CPU time instead of 16.3. Compiling takes twice as long, which the merging repays |
| A sanitizer build without the fuzzers' counters | One more build, in the background. Not timed by itself |

The stage `quick` takes 40 s once it is built.

A nice value counts only within its session, and `up` starts a new one. So the background work took half of the two CPUs of the saturation test, which now runs
last and alone. In that run its client also counted 15 packets fewer than the gateway had sent, after bursts that exceeded its socket buffer.
