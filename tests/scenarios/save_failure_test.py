"""A `save` that fails while the controller is still storing its pause."""

import json
import subprocess
import time

from ..blackbox.chain import Chain
from .deployment import DeploymentTest


class SaveFailureTest(DeploymentTest):
    def set_quota_alarm(self, url: str, action: str) -> None:
        body = json.dumps({"action": action, "alarm": "NOSPACE", "memberID": "1"})
        subprocess.run(["curl", "--noproxy", "*", "--fail", "--data", body,
                        f"{url}/v3/maintenance/alarm"], check=True, capture_output=True)

    def test_pause_that_etcd_stores_late_is_undone_or_reported(self) -> None:
        self.write_input(Chain(("scan_detector",), 2, has_live_clock=True), [])
        url, = urls = self.reserve_etcd_urls()
        self.start_etcd(urls)
        self.initialize_cluster(self.config_path, 2)
        self.set_quota_alarm(url, "ACTIVATE")
        process = self.start_command("save", "save", "--state-dir", self.directory / "state",
                                     "--timeout=2s")
        time.sleep(6)  # After that timeout, and before the one of the undo.
        self.set_quota_alarm(url, "DEACTIVATE")
        self.assertEqual(process.wait(), 1)
        if "may be paused" in (self.directory / "save.log").read_text():
            self.run_command("resume")
        self.run_command("block", "192.0.2.1")
        self.assertNotIn("paused", self.run_command("status", expected_status=None))
