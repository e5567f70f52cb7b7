"""What the client makes of a connection's troubles."""

import errno
import signal
import socket
import threading

import pytest
from cluster import Cluster

from branchgraph import Branch
from branchgraph._socket import FrameSocket


def test_an_os_error_of_a_signal_handler_reaches_the_program(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    wait = FrameSocket.await_readable

    def alarm(*_: object) -> None:
        raise TimeoutError(errno.ETIMEDOUT, "the program's own limit")

    def signal_once(self: FrameSocket, seconds: float) -> bool:
        if threading.current_thread() is threading.main_thread():
            monkeypatch.undo()
            signal.raise_signal(signal.SIGUSR1)
        return wait(self, seconds)

    def query_until_signalled() -> None:
        while FrameSocket.await_readable is signal_once:
            branch.query("RETURN 1")

    earlier = signal.signal(signal.SIGUSR1, alarm)
    monkeypatch.setattr(FrameSocket, "await_readable", signal_once)
    try:
        with pytest.raises(TimeoutError, match="own limit"):
            query_until_signalled()
    finally:
        signal.signal(signal.SIGUSR1, earlier)


def test_an_open_transaction_keeps_its_pinger_after_a_failed_call(cluster: Cluster) -> None:
    with cluster.connect(node=0) as db, db.branch("main").transaction("weak") as tx:
        tx.get("root")
        session = tx._conversation._session
        assert session is not None
        channel = session._channel
        channel.reconnect()
        assert channel.is_pinging
        assert not channel._pings.done()


def test_a_node_that_hangs_up_unasked_may_be_of_an_old_release() -> None:
    def hang_up(server: socket.socket) -> None:
        with server.accept()[0] as client:
            client.shutdown(socket.SHUT_WR)
            while client.recv(1024):
                pass

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=hang_up, args=[server], daemon=True).start()
        frames = FrameSocket(f"127.0.0.1:{server.getsockname()[1]}", ca="", is_wanted=lambda: False)
        assert frames.await_readable(60)
        with pytest.raises(ConnectionResetError, match=r"before release 0\.4\.0"):
            frames.read()
        frames.close()
