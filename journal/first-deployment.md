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

**Under systemd.** The page was followed twice from the package that `scripts/package` built of d4e28408, with its profile-guided program. The servers were three
`systemd-nspawn` containers of a minimal Debian 12 from `debootstrap`, with systemd 252 as PID 1, so the dependencies and the units' sandboxing applied. No command needed a change.
The containers had no mirror, so APT's cache was filled beforehand. The package's `sysctl` file was masked, because those limits belong to the host, and `preflight` warned of them.

The second run went on. `chainkeeper-api` answered, and the package was installed again. After each of these the cluster was `healthy` and the pings passed: a restart of one server's
units, of the gateway, a shutdown and a boot of the gateway's server, SIGKILL for all nodes, controllers and etcd, and the page's steps to start again. No page had named the API unit's certificate files.
The `store@` and `instance@` units, and a gateway with TUN or AF_XDP, were not run.

**Limits.** The test replaces `systemctl` with a script that reads the units' `User`, `EnvironmentFile` and `ExecStart`. It does not test their sandboxing directives.
There is no Ansible role, and no configuration for a router other than Linux, because none could be tested.
