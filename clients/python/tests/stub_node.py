"""A node that speaks only the session protocol, for tests that script its answers."""

import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress

from branchgraph.v1.transactions_pb2 import Replies, Requests


class StubServer:
    def __init__(self, session: Callable[[Iterator[Requests]], Iterator[Replies]]) -> None:
        self._session = session
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def stop(self) -> None:
        for each in self._sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with self._listener, suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self._sockets.append(client)
                threading.Thread(target=self._serve, args=(client,), daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with client, client.makefile("rb") as incoming, suppress(OSError):

            def frames() -> Iterator[bytes]:
                while length := incoming.read(4):
                    yield incoming.read(int.from_bytes(length, "big"))

            if incoming.read(4) == b"BGS1" and next(frames(), None):
                for replies in self._session(map(Requests.FromString, frames())):
                    message = replies.SerializeToString()
                    client.sendall(len(message).to_bytes(4, "big") + message)
