# `up` with a changed chain file hangs after a long stop

**Found by** an independent model-run test of dd90917.

**Symptom.** With 240,000 expired port blocks in a partition, `up` never returned. It worked with the unchanged file.

**Cause.** The reload waited for the timers of the stop. Their records filled the event log, and the collector starts after the reload.

**Fix.** A reload is stamped between the steps of those timers, and even if the event log is full.

**Test.** `TimerBacklogTest.ReloadNeitherAwaitsNorRunsTheTimersOfAStop`.

**Cost.** That reload's stamp time is within the stop, and the later timers run with the new file.
