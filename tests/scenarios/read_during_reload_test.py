"""`config` and `state`, while a reload removes what they are about to read."""

import base64
import json
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from ..blackbox.chain import ONE_SEGMENT, Chain
from .deployment import DeploymentTest


class ReadDuringReloadTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.etcd_urls = self.reserve_etcd_urls()
        self.start_etcd(self.etcd_urls)
        self.initialize_cluster(self.write_chain("nat", "scan_detector"), 2)

    def write_chain(self, *functions: str) -> Path:
        chain = Chain(functions, partition_count=1, segments=ONE_SEGMENT)
        return chain.write_config(self.directory)

    def remove_detector(self) -> None:
        self.run_command("reload", "--config", self.write_chain("nat"))
        self.wait_for_status(lambda status: len(status["shards"]) == 1, "the shard was removed")

    def start_etcd_proxy(self, holds_listing: bool) -> str:
        """Holds the first answer about a bundle, which lists or has its parts, for a reload."""
        test = self
        reload_lock = threading.Lock()

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                connection = HTTPConnection(test.etcd_urls[0].removeprefix("http://"))
                connection.request("POST", self.path, body)
                answer = connection.getresponse().read()
                connection.close()
                request = json.loads(body)
                if (b"/bundles/" in base64.b64decode(request.get("key", ""))
                        and ("range_end" in request) == holds_listing
                        and reload_lock.acquire(blocking=False)):
                    test.remove_detector()
                self.send_response_only(200)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_config_prints_the_new_file_if_the_old_one_is_deleted(self) -> None:
        text = self.run_command("config", "--etcd", self.start_etcd_proxy(holds_listing=True))
        self.assertIn("nat", text)
        self.assertNotIn("scan_detector", text)

    def test_state_skips_a_shard_that_is_removed(self) -> None:
        text = self.run_command("state", "--timeout", "20s",
                                "--etcd", self.start_etcd_proxy(holds_listing=False))
        self.assertEqual(text, "No row matches.\n")
        self.assertEqual([shard["function"] for shard in self.get_status()["shards"]], ["nat"])
