# An etcd certificate's common name overrides its alternative names

**Found by** an independent model-run test of the core.

**Symptom.** A certificate for other hosts was accepted if its common name matched.

**Cause.** cpp-httplib 0.11 falls back to the common name whenever no alternative name matches.

**Fix.** OpenSSL checks the host or address too, as a part of the chain's verification.

**Test.** The server's certificate in `etcd_tls_test` now has the common name of the host that must be refused.

**Cost.** A certificate with an IP address only in its common name is now refused, as by etcd's own clients.
