"""Sessions under TLS, which a cluster on loopback does not use by default."""

import json
import os
import shutil
import signal
import ssl
import statistics
import sys
from pathlib import Path

import pytest
from cluster import Cluster

import branchgraph
from branchgraph._socket import FrameSocket
from branchgraph.v1.sessions_pb2 import OpenSession


def turns_risked(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    """For each record received, for how long another thread could hold up the next."""
    turns: list[float] = []
    receive = ssl.SSLSocket.recv

    def watched(socket: ssl.SSLSocket, size: int) -> bytes:
        record = receive(socket, size)
        turns.append(sys.getswitchinterval())
        return record

    monkeypatch.setattr(ssl.SSLSocket, "recv", watched)
    return turns


def test_large_messages_pass_and_a_node_of_another_authority_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = Cluster(tmp_path / "cluster", "--node-option=--tls", size=1)
    try:
        content = os.urandom(12 << 20)
        main = cluster.connect().branch("main")
        usual = sys.getswitchinterval()
        turns = turns_risked(monkeypatch)
        main.run(lambda tx: tx.set_content("root", content))
        root = main.run(lambda tx: tx.get("root", content=True))
        assert root is not None and root.content == content
        assert statistics.median(turns) < usual / 50
        assert sys.getswitchinterval() == usual

        cluster._command("certs", "--dir", str(tmp_path / "other"), "other.invalid")
        other = tmp_path / "other/client.json"
        ca = json.loads(other.read_text())["ca"]
        other.write_text(json.dumps({**json.loads(cluster.config.read_text()), "ca": ca}))
        with pytest.raises(branchgraph.Unavailable, match="certificate"):
            branchgraph.connect(other).branch("main")
    finally:
        cluster.down()
        shutil.rmtree(Path("/dev/shm", (cluster.folder / "run/memory").read_text()))


def test_a_connection_that_breaks_takes_no_other_with_it(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", "--node-option=--tls") as cluster:
        ca = json.loads(cluster.config.read_text())["ca"]
        token = OpenSession(token=json.loads(cluster.config.read_text())["token"])
        doomed, sound = (
            FrameSocket(node["address"], ca, lambda: False) for node in cluster.nodes[:2]
        )
        for each in (doomed, sound):
            each.write(token.SerializeToString())
            while not each.read():
                each.await_readable(1)
        cluster.signal(signal.SIGKILL, 0)
        cluster.await_exit(0)
        with pytest.raises(OSError):
            for _ in range(100_000):
                doomed.write(b"")
        for _ in range(100):  # Only a read that finds nothing looks at OpenSSL's errors.
            sound.read()
        for each in (doomed, sound):
            each.close()
