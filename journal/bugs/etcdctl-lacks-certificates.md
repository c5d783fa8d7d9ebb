# The planned stop's `etcdctl` line failed on the manual's own site

**Found by** an independent model-run test of plain use.

**Symptom.** "context deadline exceeded", while all traffic was stopped.

**Cause.** `etcdctl` does not read Chainkeeper's variables, and step 1 did not install it.

**Fix.** The page exports its three variables, which also works on the sites that 0.2.0 has set up.

**Test.** `FirstDeployment` runs those lines.

**Cost.** None.
