# A flood to thousands of subscribers excuses other scanners (partly open)

**Found by** an independent model-run test of the known issues.

**Symptom.** While a gateway shed a UDP flood to 2,000 subscribers, another subscriber's UDP scan got only `scan_suspected`.

**Cause.** A report with over 512 flows named only their protocol. Also, the row of a named loss expired after 7 s into the entry of all sources, while the overload still kept earlier attempts pending.

**Fix.** A list of up to 4,096 flows now takes several reports, at the same bytes per second. Losses meanwhile join the next list once per flow. The rows last 30 s longer.
The first change alone did not help. A shorter timeout of the gateway's queue was then tried, on the wrong guess that its packets outlasted the edge timeout.

**Remaining.** More flows still widen the report. Naming each one would cost as much as the packets that the gateway has shed. The script, which passed 4 of 4 runs with 2,000 subscribers, now floods 20,000.

**Test.** `LossLedgerTest.SteadyFloodOfThousandsOfFlowsIsNamedExactlyAndHoldsItsStartTimeBack`, and `ScanSheddingTest.AnotherFlowsLostAnswerExcusesNoAttemptThatAnOverloadDelays`.

**Cost.** Such a flood delays its partition's progress by up to 1.7 s more. A gateway thread keeps up to about 131,000 further entries.
