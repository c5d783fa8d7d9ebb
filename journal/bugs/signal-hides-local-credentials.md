# A pause during a process's start hid the local cluster's credentials

- **Found by:** an independent model-run test that paused random processes of the test suite.
- **Symptom:** After SIGSTOP and SIGCONT, a starting controller used plain HTTP with the local TLS etcd for good, and `up` hung. `status`
  failed in the same way.
- **Cause:** `connect` and `recv` return `EINTR` after a stop if the socket has a timeout. `find_credentials_directory` took every error
  for "no local cluster". No other socket in `src/` sets such a timeout, and `std::signal` restarts the other blocking reads and locks.
- **Fix:** Both calls are repeated after `EINTR`.
- **Test:** `LocalCredentialsTest.SignalsDuringTheDiscoveryDoNotHideTheDirectory`.
- **Cost:** None.
