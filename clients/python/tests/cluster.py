"""A local cluster of real node processes."""

import atexit
import json
import os
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import branchgraph

T = TypeVar("T")

LAUNCHER = Path(__file__).parents[3] / "branchgraph"
NODES = 3


class Cluster:
    def __init__(self, folder: Path, *options: str) -> None:
        self.folder = folder
        self.config = folder / "client.json"
        self.nodes: list[dict[str, Any]] = []
        self.up("--port", str(free_ports()), *options)

    def up(self, *options: str) -> None:
        self.nodes = self._command("up", "--dir", str(self.folder), *options)["nodes"]

    def down(self) -> None:
        self._command("down", "--dir", str(self.folder))

    def signal(self, number: int, *indexes: int) -> None:
        for index in indexes:
            os.kill(self.nodes[index]["pid"], number)

    def await_exit(self, index: int) -> None:
        def has_ended() -> None:
            listing = ["ps", "-o", "stat=", "-p", str(self.nodes[index]["pid"])]
            assert subprocess.run(listing, capture_output=True).stdout.strip() in (b"", b"Z", b"Zs")

        eventually(has_ended, AssertionError)

    def connect(self, node: int | None = None, timeout: float = 30) -> branchgraph.Database:
        only = None if node is None else [self.nodes[node]["address"]]
        return branchgraph.connect(self.config, nodes=only, timeout=timeout)

    def ask(self, *command: str) -> Any:
        return self._command(*command, "--config", str(self.config))

    def _command(self, *arguments: str) -> Any:
        # `up` notes the last cluster there, which is no business of a test's.
        environment = {**os.environ, "XDG_STATE_HOME": str(self.folder.parent)}
        command = [str(LAUNCHER), *arguments, "--json"]
        return json.loads(subprocess.check_output(command, env=environment))


@contextmanager
def cut_off(cluster: Cluster, node: int) -> Iterator[None]:
    """Parts a node from its peers. Clients, which connect from 127.0.0.1, still reach it."""
    hosts, ports = zip(*(each["address"].split(":") for each in cluster.nodes), strict=True)
    others = "{" + ",".join(host for host in hosts if host != hosts[node]) + "}"
    table = f"inet branchgraph_test_{ports[0]}"
    rules = "".join(
        f"ip saddr {source} ip daddr {target} tcp {end} {ports[0]}-{int(ports[-1]) + 9} drop\n"
        for source, target in ((hosts[node], others), (others, hosts[node]))
        for end in ("sport", "dport")
    )
    script = f"table {table} {{\nchain cut {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", *table.split()], check=True)


def may_filter_packets() -> bool:
    listing = ["nft", "list", "tables"]
    return bool(shutil.which("nft")) and not subprocess.run(listing, capture_output=True).returncode


def eventually(attempt: Callable[[], T], *passing: type[Exception]) -> T:
    """Repeats a call for up to a minute, while it raises one of the errors given."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(*passing):
            return attempt()
        time.sleep(0.05)
    return attempt()


def free_ports() -> int:
    """Reserves each node's last port, which it does not use, as the Java tests do."""
    lowest, highest = map(int, os.environ.get("BRANCHGRAPH_PORTS", "10000-19999").split("-"))
    while True:
        first = 10 * random.randrange(-(-lowest // 10), (highest + 1) // 10 - NODES + 1)
        ports = range(first, first + 10 * NODES)
        with suppress(OSError), ExitStack() as reserved:
            for port in ports[9::10]:
                reserved.enter_context(socket.create_server(("127.0.0.1", port)))
            for port in set(ports) - set(ports[9::10]):
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(reserved.pop_all().close)
            return first
