# Two AF_XDP gateways count as one, and a renamed gateway as two

**Found by** independent model-run tests of the connectors and of the clients' record.

**Symptom.** After the crash of one of a host's two `xdp-ethernet` gateways, `status` was `healthy` and an innocent subscriber was blocked. A gateway that restarted under another `--name` left its predecessor silent.

**Cause.** The hash of the interfaces had nothing that distinguishes AF_XDP devices. A successor needed the same name in any case.

**Fix.** The hash includes the peers in the AF_XDP modes. A gateway on the same interfaces is a successor under any name, if it started after the other's last status.
Without that condition, a gateway would replace a hung one that shares its devices.

**Limit.** Gateways without `--name` have the name of their host, so the restart of one still replaces another that has crashed.

**Test.** `scripts/gateway-host-test`, and `gateway_test.test_successor_on_the_same_interfaces_may_have_another_name`.

**Cost.** None. An upgraded gateway replaces its predecessor by name.
