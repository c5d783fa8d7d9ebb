# A reload of `window` blocks innocent sources

**Found by** an independent model-run test of the NAT, the limiter and the scan detector.

**Symptom.** After a reload from 60 s to 5 s, six of six sources with as many answers as failures were blocked.

**Cause.** The count of targets kept the deadlines of the old window, and was compared with the answers of the new one. A longer window had the
mirror fault: answers that the short one had forgotten counted as none, and so did the usual answers per window.

**Fix.** A new window discards the targets. After a longer one, no window that starts before the reload proves a scan of a source that has a row of answers,
or whose hash has forgotten some. Usual answers grow in proportion.

**Test.** `ScanReloadPropertyTest` runs each key with A, with B and with A reloaded to B. `ScanReloadTest` has the two cases of a longer window.

**Cost.** In a busy network, a longer window gives only alerts for one window. The shards need state version 4.
