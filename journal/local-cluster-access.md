# Keeping other users out of a local cluster

## Problem

`up`, `run` and `bench` listened on loopback with no key, and their etcd took plain HTTP. Any user of the
machine could read the state, lift a block or replace the configuration. The manual said so, which fixed nothing.

## Options

| Option | Verdict |
| --- | --- |
| Check the peer's user ID | TCP and UDP on loopback carry none, and etcd could not check it |
| A network namespace per cluster | Needs privileges, and a gateway must see the host's interfaces |
| etcd on a Unix socket | `up --json` prints `HOST:PORT`, and scripts pass it to `--etcd` |
| **A generated key, and a self-signed certificate that etcd requires** | Chosen: both mechanisms existed |

The remaining question was how `--etcd 127.0.0.1:PORT` finds the credentials. A file per port under `/tmp`
outlives a killed cluster, collides between network namespaces, and can be planted by another user. An abstract
Unix socket has the port's scope and dies with its process, and `SO_PEERCRED` says who owns it. It only tells the
directory's path; file permissions do the protecting.

## Wrong guesses

- One PEM file for certificate and key: etcd 3.4 parses every block of its authority file as a certificate, and
  fails with "malformed tbs certificate".
- A new key at every `up`: a running gateway then lost its cluster at `down` and `up`, which a test noticed. The
  key now stays in the cluster's directory.
- `LocalEndpoints::etcd` was an address that converted implicitly to a plain endpoint, so `restart` compiled and
  then waited 300 s. It is now the endpoint with its certificate.

Every `bench` figure now includes the cost of the key.
