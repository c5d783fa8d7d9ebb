# The event archive: index, retention and two copies

## Problems

- A look-up read every line of every file. A million subscribers with an Interim-Update every 5 minutes and
  24 leases a day write about 4 TB in 30 days, in 15,000 files.
- A record was on one disk. A standby collector had no copy, so a look-up needed every directory.
- A collector sent one request, and one probe, per partition. After a cut its link stayed saturated.
- A look-up took the time between a save and a restore for a stop if a marker file said so. A disk rollback forges that marker.

## The index

| Option | Why not |
| --- | --- |
| Only read the files near the queried time | A free port, or a long lease, needs its last event, which can be in any file. The slow case is then the undetermined one |
| A database (SQLite) beside the files | A second source of truth. It must follow moved, deleted and restored files, which operators are allowed to make, and its random inserts cost more than the appends |
| An index file beside each event file | It can be separated from its file, or be that of another file with the same number. Coverage files needed two fingerprints for that reason |
| A Bloom filter per file | Every public address and subscriber is in nearly every file, so it excludes nothing |
| **One sealed file with lines, coverage and index** | Chosen |

A sealed file is a sequence of Zstandard frames of 32 KiB of lines, with the rest in a skippable frame, so `zstdcat` gives the original bytes.
A key costs one bucket of about 256 entries, and each matching line one frame. The entry of a public address has the block's ports,
because an address has about 25 events in each file, and a port has 0.2.

The logic that decides an answer is unchanged: a sealed file gives it the same lines as a scan. Two things keep it from growing with the archive:

- Consecutive sealed files without a gap are joined while they are read, as if the size limit had been larger. Otherwise memory is files times partitions.
- `packets_delayed` and `clock_offset` can be millions of lines, so each is read only if the times that it reports on are near the query. A clock offset
  moves that range, so the files are read again if one exceeds the margin.

That still read every file in each of a look-up's passes. So a catalog of the files' times is built once, and a look-up starts with the files within 2 hours,
and widens that window until its answer is complete. This is safe because an omitted file is a gap. A property test compares it with the answer from all files,
and found that a gap was not always safe: a delayed packet with the stamp time of its lease's release went unnoticed if the lease's start was missing.

The open file is at most 256 MiB. The catalog scans it on every CPU, and keeps an index of its lines in memory for the later passes.

### Measurements

`scripts/archive-bench` on 4 CPUs of a shared, busy machine (load 50 on 32 CPUs), with the files in the page cache; the range of three runs. No cold cache was measured.
Each archive has about 10 GB of lines in 64 partitions, and an open file of 250 MB. Sealing makes a file of 256 MiB 35.8 MB, with its index.

| Look-up | A million subscribers, 100 minutes, 40 files | 2,500 subscribers, 30 days, 17,000 files |
| --- | --- | --- |
| A port at a time | 0.33 to 0.53 s | 0.32 to 0.77 s |
| All ports of an address at a time | 0.52 to 1.16 s | 0.55 to 1.40 s |
| A subscriber address at a time | 0.33 to 0.40 s | 0.84 to 1.66 s |
| A time that no file covers, which reads every file | | 1.31 to 2.52 s |
| A port for 80 minutes; for a day | 1.03 to 1.33 s | 0.41 to 0.93 s |
| An IMSI for 80 minutes; for a day | 2.8 to 4.3 s | 3.0 to 5.2 s |
| A port for all 30 days, 418 leases | | 6.8 to 12.0 s |
| Largest resident memory | 56 MB | 71 MB |

The second archive is the extrapolation: it has the file count, and the events per address, of a million subscribers in 30 days. The first shows that
files of full size cost no more. Neither has the full month's 8.6 million delay reports, which only a look-up of a long range would read.

The look-up of a whole month first took 176 s, because a subscriber's leases were one group, which read every request between the first and the last.
An IMSI then made one port look-up for each of its blocks, and each pass scanned the open file again. Now the blocks of an address share one pass, the open file has
an index, and the catalog knows the files with a recovery. These are CPU seconds of the three changes together, with equal output, on a machine with a load of 90 to 170 (one run before, two after):

| An IMSI for | Before | After |
| --- | --- | --- |
| 80 minutes of a million subscribers | 5.7 | 1.9, 2.0 |
| A day in the middle of the month | 5.4 | 2.8, 2.8 |
| Its last day, with the open file | 18.1 | 2.9, 3.0 |

The wall times there were 1.8 to 3.3 s, with about one CPU's worth of the four; no idle machine was measured. The index adds 20 to 30 MB, for a peak of 110 MB.
What remains is three passes over every sealed file's summary: for the catalog, the IMSI's addresses and their blocks.

### Many CPUs

A port's month took 7.5 CPU seconds, most of them for the requests around each of its 418 leases: about 70 files at a time, one lease after another. Each group of 128 files also started its own threads,
and was consumed while they were gone. Now the leases are attributed in parallel, and files are read while earlier results are consumed. The output is unchanged.
Both changes together, on four busy CPUs, one run each: the month fell from 6.0 to 4.1 s, an uncovered time from 6.2 to 3.3 s, and an IMSI's day from 4.5 to 3.3 s.

On 32 CPUs the month then took 219 MB, because each thread's allocator keeps about 4 MB. So a look-up uses at most 16.
With that limit, on 32 CPUs with a load of 50, one run each took 0.6 s for a port at a time, 1.2 s for an uncovered time, 1.2 s for an IMSI's day and 2.04 s for a port's month, in at most 163 MB. No idle machine was measured.
A copy of each summary's index offsets in the catalog was not built: half of the files have a matching line, and need their header anyway.

## Retention

The look-up already treats a missing file as a gap, and property tests delete files at random. So retention only deletes whole files, oldest first.
Keeping the allocations of open leases in a reduced file was rejected: a restore names a position in the log, and a reduced file would answer for
that position with the wrong holder. But an always-on subscriber keeps its first block for months, and would be undetermined for good once its allocation
had expired. So the NAT, whose state is the truth, records each active block again every 24 hours. That is one line per lease and day, beside 288 accounting records.
The cluster's time limits the host's, so one wrong clock deletes nothing early.

## Two copies

| Option | Why not |
| --- | --- |
| The active collector forwards to a standby | It needs an election, and a second protocol with the same acknowledgements |
| The store keeps events until both have them | A dead collector stops traffic after 64 MiB |
| **Every collector reads the log; the store waits for two, unless one lags by 3 s** | Chosen |

A collector's lag starts when another one has something that it lacks, not at its last request. My first rule used the last request. After an outage
of both, the first to return would then have let the store forget everything with one copy.

The store forgets what a lagging collector lacks, so that one must get it from its peer. It copies whole sealed files, because the look-up already
joins any collectors' files, and a sealed file checks itself. It sends the set of ranges that it has ever had, and the peer names its files with any other range.
The set outlasts the files; otherwise retention and an operator's move to cold storage would be undone.

A range across a recovery is no proof of the positions between its ends: the survivor may have had none of them. With one list of ranges, a collector that
was down for hours before an empty recovery would have copied nothing. Such ranges have a list of their own.

Sealing, retention and copying block for seconds, so they run in a second thread with a transport of its own.

## Requests per peer

One request carries all partitions that a store node leads, and one is in flight per node. The interval grows with the partitions, so a reader sends at most
1,250 requests and probes a second, whatever waits. Leader discovery has its own budget.

## Inherent limits

**The time between a save and a restore.** History A: the cluster is stopped from 10 to 40. History B: it is restored at 20, gives the block to Bob, and the disks,
with the saved set and the events, are rolled back to their state of 15; then it is restored at 40. Both leave the same bytes. So that time is undetermined.
No packet leaves in A, so no true attribution is lost. `PortLookupTest.RunThatADiskSnapshotUndidIsUnknown` asserts it.

**Files without line hashes.** A file of 8ec9552 or 2b51db1 in which one digit of an address has changed is byte for byte the file of another history. Refusing those files would
lose every true answer, so their leases are marked `"verified": false`. `PortLookupTest.OnlyALeaseFromAFileWithHashesIsVerified` asserts it.

**Independent model-run review:** checked; both proofs hold. The second marks its answer and does not withhold it.

## Look-ups on an idle machine

These are three runs of `scripts/archive-bench` at 88935291 in the month's archive, with 32 vCPUs and the files in the page cache. The largest process had 164 MB. The last column is one run on two CPUs.

| Look-up | 32 CPUs, s | 2 CPUs, s |
| --- | --- | --- |
| A port, an address or a subscriber at a time | 0.22 to 0.26 | 0.55 to 0.78 |
| A port for a day | 0.25 to 0.27 | 0.66 |
| An IMSI for a day | 0.51 to 0.54 | 1.75 |
| A time that no file covers | 0.47 to 0.48 | 1.47 |
| A port for all 30 days | 0.81 to 0.85 | 3.92 |
