"""The server of gateway-demo. Usage: server.py ADDRESS STATE_DIRECTORY

GET /download streams random bytes until the file STATE_DIRECTORY/stop exists, and then writes their
hash to STATE_DIRECTORY/sent.sha256. So the download outlasts the faults on a machine of any speed.
Every other path returns the client's address. UDP port 80 returns the client's address and port.
"""

import hashlib
import http.server
import os
import pathlib
import socketserver
import sys
import threading

BLOCK_BYTE_COUNT = 1 << 20
ADDRESS = (sys.argv[1], 80)
STATE_DIRECTORY = pathlib.Path(sys.argv[2])


class HttpHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        if self.path == "/download":
            self.send_download()
        else:
            self.wfile.write(self.client_address[0].encode())

    def send_download(self) -> None:
        digest = hashlib.sha256()
        while not (STATE_DIRECTORY / "stop").exists():
            block = os.urandom(BLOCK_BYTE_COUNT)
            digest.update(block)
            self.wfile.write(block)
        (STATE_DIRECTORY / "sent.sha256").write_text(digest.hexdigest())


class UdpHandler(socketserver.DatagramRequestHandler):
    def handle(self) -> None:
        self.wfile.write("{} {}".format(*self.client_address).encode())


threading.Thread(target=socketserver.UDPServer(ADDRESS, UdpHandler).serve_forever).start()
socketserver.ThreadingTCPServer(ADDRESS, HttpHandler).serve_forever()
