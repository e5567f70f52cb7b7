"""A line between clients and a node, on which a test can lose bytes."""

import socket
import threading
from contextlib import suppress


class Relay:
    def __init__(self, node: tuple[str, int], upload_bytes_max: int = 1 << 40) -> None:
        """What a connection sends beyond `upload_bytes_max` never arrives."""
        self.reply_lost = threading.Event()
        self._node = node
        self._upload_bytes_max = upload_bytes_max
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._clients: list[socket.socket] = []
        self._deaf: list[socket.socket] = []
        self.address: tuple[str, int] = self._listener.getsockname()
        threading.Thread(target=self._accept, daemon=True).start()

    def lose_replies(self) -> None:
        """On the connections that are open now."""
        self.reply_lost.clear()
        self._deaf = self._clients[:]

    def break_deaf_connections(self) -> None:
        _hang_up(*self._deaf)

    def close(self) -> None:
        _hang_up(self._listener, *self._clients)

    def _accept(self) -> None:
        with self._listener, suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self._clients.append(client)
                threading.Thread(target=self._serve, args=(client,), daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with client, socket.create_connection(self._node) as node:
            replies = threading.Thread(target=self._pass_replies, args=(node, client), daemon=True)
            replies.start()
            room = self._upload_bytes_max
            with suppress(OSError):
                while piece := client.recv(1 << 16):
                    node.sendall(piece[:room])
                    room = max(0, room - len(piece))
            _hang_up(node)
            replies.join()

    def _pass_replies(self, node: socket.socket, client: socket.socket) -> None:
        with suppress(OSError):
            while piece := node.recv(1 << 16):
                if client in self._deaf:
                    self.reply_lost.set()
                else:
                    client.sendall(piece)
        _hang_up(client)


def _hang_up(*sockets: socket.socket) -> None:
    for each in sockets:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
