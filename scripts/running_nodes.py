"""A running cluster's nodes, for the scripts that watch and disturb them."""

import json
import os
import signal
import ssl
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class Endpoint:
    """The HTTP port of a node on any machine."""

    def __init__(self, address: str, config: Json) -> None:
        self.host, port = address.rsplit(":", 1)
        self.port = int(port)
        self.peer_address = f"{self.host}:{self.port + 1}"
        self.token: str = config["token"]
        authority = config.get("ca")
        self.tls = ssl.create_default_context(cadata=authority) if authority else None

    def fetch(self, path: str, body: bytes | None = None, seconds: float = 2) -> str:
        """Empty if the node does not answer."""
        request = urllib.request.Request(
            f"{'https' if self.tls else 'http'}://{self.host}:{self.port + 2}{path}",
            body,
            {"Authorization": "Bearer " + self.token},
        )
        try:
            with urllib.request.urlopen(request, timeout=seconds, context=self.tls) as reply:
                return str(reply.read().decode())
        except (OSError, HTTPException):
            return ""

    def call(self, method: str, seconds: float = 2) -> Json:
        reply: Json = json.loads(self.fetch("/api/" + method, b"{}", seconds) or "{}")
        return reply

    def metrics(self) -> dict[str, float]:
        lines = self.fetch("/metrics").splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, value in pairs}

    def metric(self, prefix: str) -> float:
        """The sum of the metrics that begin so."""
        return sum(value for name, value in self.metrics().items() if name.startswith(prefix))


class Node(Endpoint):
    """A node that `up` has started on this machine."""

    def __init__(self, folder: Path, index: int, config: Json) -> None:
        super().__init__(config["nodes"][index], config)
        self.folder = folder
        self.name = f"node-{index}"

    def pid(self) -> int:
        return int((self.folder / "run" / f"{self.name}.pid").read_text().split()[0])

    def send(self, number: signal.Signals) -> None:
        os.kill(self.pid(), number)

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.pid()}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) >> 10


def nodes_in(folder: Path) -> list[Node]:
    """The nodes of a folder of `up`, once they have served."""
    config = json.loads((folder / "client.json").read_text())
    return [Node(folder, index, config) for index in range(len(config["nodes"]))]


def endpoints_in(client_json: Path) -> list[Endpoint]:
    config = json.loads(client_json.read_text())
    return [Endpoint(address, config) for address in config["nodes"]]
