# The first deployment

**Problem.** A production deployment took 21 steps, seven of them on every host, and several had no commands in the docs: etcd's peers and
certificates, the RADIUS secret, the gateway's settings. Two pages disagreed on the number of controllers and collectors.

**Decision.**

- `chainkeeper-setup` writes one archive per host, with every secret and setting. It is a script over `openssl` and `tar`, so the executable
  has no certificate authority in it, and any configuration management tool can distribute the archives.
- `preflight` checks one host and changes nothing. What prevents a start is `failed`; what only costs throughput or failover time is a `warning`.
- `targets` asks the processes for their metrics addresses, with the survey that `key status` uses, so there is no second list to maintain.
- The package only suggests `etcd-server`, because Debian starts a service when it is installed.
- [One page](../docs/first-deployment.md) has every command. `tests/network/first_deployment.py` extracts its code blocks and runs them
  from the package, so the page cannot go stale.

**Limits.** The test replaces `systemctl` with a script that reads the units' `User`, `EnvironmentFile` and `ExecStart`. It does not test their sandboxing directives.
There is no Ansible role, and no configuration for a router other than Linux, because none could be tested.
