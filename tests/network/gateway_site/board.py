"""The barriers and reports of one run, as JSON in an etcd of their own."""

import base64
import http.client
import json
import time
from collections.abc import Callable
from typing import Any, TypeVar

Json = dict[str, Any]
Result = TypeVar("Result")

BOARD_PORT = 2479
REQUEST_TIMEOUT_SECONDS = 10


class RunError(Exception):
    pass


def encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Board:
    def __init__(self, host: str, run_name: str, machine_count: int, timeout_seconds: int) -> None:
        self.host = host
        self.prefix = f"{run_name}/"
        self.timeout_seconds = timeout_seconds
        # All machines together send at most 100 requests per second.
        self.poll_seconds = max(0.5, machine_count / 100)

    def send_request(self, method: str, request: Json) -> Json:
        """Repeats it while a fault or the start makes etcd unreachable."""
        deadline = time.monotonic() + self.timeout_seconds
        while True:
            connection = http.client.HTTPConnection(self.host, BOARD_PORT, REQUEST_TIMEOUT_SECONDS)
            try:
                connection.request("POST", f"/v3/kv/{method}", json.dumps(request))
                response = connection.getresponse()
                if response.status == http.client.OK:
                    return dict(json.load(response))
                cause = f"status {response.status}"
            except (OSError, http.client.HTTPException) as error:
                cause = str(error)
            finally:
                connection.close()
            if time.monotonic() > deadline:
                raise RunError(f"etcd at {self.host}:{BOARD_PORT} does not answer: {cause}")
            time.sleep(self.poll_seconds)

    def write_value(self, key: str, value: Json) -> None:
        self.send_request("put", {"key": encode_text(self.prefix + key),
                                  "value": encode_text(json.dumps(value))})

    def read_range(self, key_prefix: str, **options: bool) -> Json:
        first = self.prefix + key_prefix
        return self.send_request("range", {"key": encode_text(first),
                                           "range_end": encode_text(first + "~"), **options})

    def count_values(self, key_prefix: str) -> int:
        return int(self.read_range(key_prefix, count_only=True).get("count", 0))

    def read_values(self, key_prefix: str) -> list[Json]:
        return [json.loads(base64.b64decode(entry["value"]))
                for entry in self.read_range(key_prefix).get("kvs", [])]

    def wait_until(self, get_result: Callable[[], Result | None], description: str) -> Result:
        deadline = time.monotonic() + self.timeout_seconds
        while not (result := get_result()):
            if time.monotonic() > deadline:
                raise RunError(f"no {description} within {self.timeout_seconds} s")
            time.sleep(self.poll_seconds)
        return result

    def wait_for_state(self, field: str) -> Json:
        """Returns the control machine's state once it has `field`."""
        def read_state() -> Json | None:
            state: Json = next(iter(self.read_values("state")), {})
            if field not in state and "finished" in state:
                raise RunError("the control machine has ended the run")
            return state if field in state else None

        return self.wait_until(read_state, f"state `{field}`")
