# An old disk of etcd revives revoked tokens

**Found by** a model-run review of the API, which the manual then stated as a limit.

**Symptom.** A revoked token worked again after etcd had returned with an old disk. With empty disks, all tokens were lost.

**Cause.** Only etcd stored them, and a revocation removed its token, so no copy could show that it was later.

**Fix.** A revoked token stays in the list until a week after its expiry, so two copies merge without an order. The `ClusterSpec` has the second.
The commands write both, the API accepts a token only if neither has revoked it, and each controller merges them every second.
A restore first copies them from the disks' specs to etcd; an independent model-run test found that it lost them otherwise.

The spec alone would not do: a restored cluster has a new one, and tokens can precede `init`.

**Test.** `api_test.test_tokens_and_revocations_outlast_an_old_or_empty_disk_of_etcd`.

**Cost.** Protocol 8. `token create` and `token revoke` wait for a controller, and exit with 1 after 30 s without one; the revocation is in force all the same.
From then on the key in etcd is an object, so that a `token revoke` of 0.2.0 fails instead of being undone. Each controller reads etcd four more times per second.
