# The controller does not recover after a loss of large packets

**Open.** **Found by** a whole run of `scripts/fault-matrix` at f7050db.

- **Symptom:** `leader-controller-large`, `follower-controller-large` and `shard_leader-controller-large` fail with "the controller's recovery
  exceeds 3 s". No packet is lost, or delayed by over 25 ms. The first two fail again alone and on 122c68b, and pass on 2b51db1, so this is a regression.
- **Cause:** Not traced, and no fix was tried. The fault drops 21 packets, against about 320 on 2b51db1, which suggests that TCP backs off on one
  connection where 2b51db1 opened new ones.
- **Test:** Those cases, which `ctest` does not run.
