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

import pytest

import branchgraph

T = TypeVar("T")

LAUNCHER = Path(__file__).parents[3] / "branchgraph"
NODES = 3
STAMPS_PER_MILLISECOND = 250 << 14


class Cluster:
    def __init__(self, folder: Path, *options: str, size: int = NODES) -> None:
        self.folder = folder
        self.config = folder / "client.json"
        self.nodes: list[dict[str, Any]] = []
        self.up("--nodes", str(size), "--port", str(free_ports(size)), *options)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.down()
        shutil.rmtree(Path("/dev/shm", (self.folder / "run/memory").read_text()))
        shutil.rmtree(self.folder)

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

    def status(self) -> Any:
        """Waits until the cluster is healthy."""
        return eventually(lambda: self.ask("status", "--all"), subprocess.CalledProcessError)

    def shards_of(self, *forks: branchgraph.Branch) -> list[Any]:
        shards = self.status()["shards"]
        positions = (fork._route.branch << 32 for fork in forks)
        return [next(s for s in shards if s["from"] <= each < s["to"]) for each in positions]

    def index_of(self, name: str) -> int:
        return [node["name"] for node in self.nodes].index(name)

    def await_replicas(self, stamp: int) -> None:
        """Waits until every replica could serve that stamp by itself."""

        def have_passed() -> None:
            began = self.status()["now"]
            lag = max(shard["lag_millis"] for shard in self.status()["shards"])
            assert began - lag * STAMPS_PER_MILLISECOND > stamp

        eventually(have_passed, AssertionError)

    def connect(self, node: int | None = None, timeout: float = 30) -> branchgraph.Database:
        only = None if node is None else [self.nodes[node]["address"]]
        return branchgraph.connect(self.config, nodes=only, timeout=timeout)

    def ask(self, *command: str) -> Any:
        return self._command(*command, "--config", str(self.config))

    def show(self, *command: str) -> str:
        """What the command prints for people."""
        return self._output(*command, "--config", str(self.config))

    def _command(self, *arguments: str) -> Any:
        return json.loads(self._output(*arguments, "--json"))

    def _output(self, *arguments: str) -> str:
        # `up` notes the last cluster there, which is no business of a test's.
        environment = {**os.environ, "XDG_STATE_HOME": str(self.folder.parent)}
        return subprocess.check_output([str(LAUNCHER), *arguments], env=environment, text=True)


@contextmanager
def cut_off(cluster: Cluster, *nodes: int) -> Iterator[None]:
    """Parts nodes from their peers. Clients, which connect from 127.0.0.1, still reach them."""
    hosts, ports = zip(*(each["address"].split(":") for each in cluster.nodes), strict=True)
    parted = {hosts[node] for node in nodes}
    these, others = ("{" + ",".join(side) + "}" for side in (parted, set(hosts) - parted))
    table = f"inet branchgraph_test_{ports[0]}"
    rules = "".join(
        f"ip saddr {source} ip daddr {target} tcp {end} {ports[0]}-{int(ports[-1]) + 9} drop\n"
        for source, target in ((these, others), (others, these))
        for end in ("sport", "dport")
    )
    script = f"table {table} {{\nchain cut {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", *table.split()], check=True)


needs_nft = pytest.mark.skipif(
    not shutil.which("nft")
    or subprocess.run(["nft", "list", "tables"], capture_output=True).returncode != 0,
    reason="needs the right to use nft",
)


def eventually(attempt: Callable[[], T], *passing: type[Exception]) -> T:
    """Repeats a call for up to a minute, while it raises one of the errors given."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(*passing):
            return attempt()
        time.sleep(0.05)
    return attempt()


def free_ports(nodes: int = NODES) -> int:
    """Reserves each node's last port, which it does not use, as the Java tests do."""
    lowest, highest = map(int, os.environ.get("BRANCHGRAPH_PORTS", "10000-19999").split("-"))
    while True:
        first = 10 * random.randrange(-(-lowest // 10), (highest + 1) // 10 - nodes + 1)
        ports = range(first, first + 10 * nodes)
        with suppress(OSError), ExitStack() as reserved:
            for port in ports[9::10]:
                reserved.enter_context(socket.create_server(("127.0.0.1", port)))
            for port in set(ports) - set(ports[9::10]):
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(reserved.pop_all().close)
            return first
