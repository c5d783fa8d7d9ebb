"""Runs a cluster on an etcd that requires TLS and a client certificate."""

import subprocess

from ..blackbox.chain import Chain
from ..blackbox.fixture import PROGRAM
from .deployment import DeploymentTest


class EtcdTlsTest(DeploymentTest):
    def expect_refusal(self, cause: str, *flags: str) -> None:
        result = subprocess.run([PROGRAM, "block", "192.0.2.1", *flags], env=self.environment,
                                cwd=self.directory, capture_output=True, text=True)
        self.assertNotEqual(result.returncode, 0, flags)
        self.assertIn(cause, result.stderr, flags)

    def start_tls_cluster(self) -> int:
        """Uses the certificates `ca`, `server` and `client`, and returns the port of etcd."""
        port = self.reserve_port()
        self.start_etcd([f"https://127.0.0.1:{port}"], f"--cert-file={self.directory}/server.pem",
                        f"--key-file={self.directory}/server.key", "--client-cert-auth",
                        f"--trusted-ca-file={self.directory}/ca.pem")
        self.environment.update(CHAINKEEPER_ETCD=f"https://localhost:{port}",
                                CHAINKEEPER_ETCD_CA_FILE=str(self.directory / "ca.pem"),
                                CHAINKEEPER_ETCD_CERT_FILE=str(self.directory / "client.pem"),
                                CHAINKEEPER_ETCD_KEY_FILE=str(self.directory / "client.key"))
        self.write_input(Chain(("scan_detector",), 2, instance_count=2), [])
        self.initialize_cluster(self.config_path, 2)
        return port

    def test_cluster_runs_and_both_ends_check_certificates(self) -> None:
        for name, issuer in (("ca", None), ("server", "ca"), ("client", "ca"),
                             ("other-ca", None), ("other", "other-ca")):
            self.create_certificate(name, issuer)
        port = self.start_tls_cluster()
        self.run_command("block", "192.0.2.1")

        self.expect_refusal("not from the authority", "--etcd-ca-file=other-ca.pem")
        self.expect_refusal("names another host", f"--etcd=https://127.0.0.1:{port}")
        self.expect_refusal("no reply", "--etcd-cert-file=other.pem", "--etcd-key-file=other.key")
        self.expect_refusal("its private key", "--etcd-key-file=other.key")
        self.expect_refusal("missing.pem: No such file", "--etcd-ca-file=missing.pem")
        self.expect_refusal("must start with https://", f"--etcd=localhost:{port}")
        del self.environment["CHAINKEEPER_ETCD_KEY_FILE"]
        self.expect_refusal("need each other")
        del self.environment["CHAINKEEPER_ETCD_CERT_FILE"]
        self.expect_refusal("no reply")

    def test_certificates_of_an_intermediate_authority_are_accepted(self) -> None:
        for name, issuer in (("ca", None), ("middle", "ca"), ("server", "middle"),
                             ("client", "middle")):
            self.create_certificate(name, issuer)
        for name in ("server", "client"):
            with (self.directory / f"{name}.pem").open("a") as file:
                file.write((self.directory / "middle.pem").read_text())
        self.start_tls_cluster()
        self.run_command("block", "192.0.2.1", "--etcd-ca-file", self.directory / "middle.pem")
