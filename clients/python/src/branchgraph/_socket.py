"""A session's socket, which carries frames: a length in four bytes, and then a message."""

import errno
import functools
import os
import selectors
import socket
import ssl
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from traceback import walk_tb

_PREFACE = b"BGS1"
_CONNECT_TIMEOUT = 20.0
_FRAME_BYTES_MAX = 128 << 20
# No less than a TLS record, so that nothing stays behind where a selector cannot see it.
_READ_BYTES = 64 << 10
_LARGE_BYTES = 128 << 10
_SHORT_TURN = 50e-6
# In slices, so that a pause of the whole process counts as one.
_WAIT_SLICE = 0.1
_SLICES_FOR_MAIN_THREAD = 10
_OURS = ("branchgraph", "contextlib", "selectors", "socket", "ssl")
_NOT_NOW = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_all: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()


def is_from_socket(failure: BaseException) -> bool:
    """A signal's handler may raise any OSError too, but then its frame is in the traceback."""
    modules = (frame.f_globals.get("__name__", "") for frame, _ in walk_tb(failure.__traceback__))
    return isinstance(failure, OSError) and all(name.split(".")[0] in _OURS for name in modules)


def forget_tls_errors() -> None:
    """Python's `ssl` leaves a failed write's error with OpenSSL, and then blames this thread's
    other connections for it (CPython's issue 148594). Starting a handshake clears it.
    """
    with suppress(ssl.SSLWantReadError):
        unconnected = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        unconnected.wrap_bio(
            ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="none"
        ).do_handshake()


class FrameSocket:
    """Any thread may call it. Reads and writes do not block; the waits hold no lock.

    Every method raises an OSError once the socket is broken or closed.
    """

    def __init__(self, address: str, ca: str, is_wanted: Callable[[], bool]) -> None:
        """`is_wanted` says whether a call depends on the thread that asks."""
        self._is_wanted = is_wanted
        self._held_by_side_thread = False
        self._socket = _connect(address, ca)
        self._lock = threading.RLock()
        self._busy = False
        self._greeted = False
        self._unsent: deque[bytes | memoryview] = deque()
        self._received = bytearray()
        self._readable = selectors.DefaultSelector()
        self._readable.register(self._socket, selectors.EVENT_READ)

    def write(self, message: bytes | None) -> bool:
        """Queues a frame, if one is given, and sends what it can. Says whether all has gone."""
        with self._turn():
            self._enter()
            unsent = self._unsent
            if message is not None:
                unsent.append(len(message).to_bytes(4, "big") + message)
            try:
                while unsent:
                    sent = self._socket.send(unsent[0])
                    first = unsent.popleft()
                    if sent < len(first):
                        unsent.appendleft(memoryview(first)[sent:])
            except _NOT_NOW:
                pass
            except OSError:
                forget_tls_errors()
                raise
            self._busy = False
            return not unsent

    def read(self) -> list[bytes]:
        """Takes some of what has arrived, and returns the messages that this completes."""
        with self._turn():
            self._enter()
            received = self._received
            try:
                self._receive()
                if (missing := _frame_end(received) - len(received)) > 0:
                    _without_long_turns(self._receive_rest, missing)
            except _NOT_NOW:
                pass
            except OSError:
                forget_tls_errors()
                raise
            messages = []
            while len(received) >= (end := _frame_end(received)):
                # A view spares a large message one copy.
                messages.append(
                    bytes((memoryview(received) if end > _LARGE_BYTES else received)[4:end])
                )
                del received[:end]
                self._greeted = True
            if end > _FRAME_BYTES_MAX:
                raise OSError(
                    errno.EPROTO, "it is no Branchgraph node, or `ca` is wrong in the config"
                )
            self._busy = False
            return messages

    def is_within_frame(self) -> bool:
        return bool(self._unsent or self._received)

    def await_readable(self, seconds: float) -> bool:
        try:
            return bool(self._readable.select(seconds))
        except ValueError:
            if self._socket.fileno() >= 0:
                raise
            raise OSError(errno.EBADF, "the connection was closed") from None

    def await_writable(self, seconds: float) -> None:
        with selectors.DefaultSelector() as writable:
            writable.register(self._socket, selectors.EVENT_WRITE)
            writable.select(seconds)

    def hang_up(self) -> None:
        """Wakes those who wait. Unlike `close` it takes no lock, and so must leave TLS alone."""
        with suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self.hang_up()
        with self._lock:
            self._socket.close()
            self._readable.close()

    def _turn(self) -> AbstractContextManager[object]:
        """Only the lock's own `with` is safe from the main thread's interrupts."""
        in_main = threading.current_thread() is threading.main_thread()
        return self._lock if in_main else self._side_turn()

    @contextmanager
    def _side_turn(self) -> Iterator[None]:
        """A signal's handler may hold the lock, and be waiting for this very call."""
        slices = 0
        while not self._lock.acquire(timeout=_WAIT_SLICE):
            slices = 0 if self._held_by_side_thread else slices + 1
            if slices > _SLICES_FOR_MAIN_THREAD and self._is_wanted():
                raise OSError(errno.EDEADLK, "a signal's handler held up the connection")
        try:
            self._held_by_side_thread = True
            yield
        finally:
            self._held_by_side_thread = False
            self._lock.release()

    def _receive_rest(self) -> None:
        while len(self._received) < _frame_end(self._received) <= _FRAME_BYTES_MAX:
            self._receive()

    def _receive(self) -> None:
        piece = self._socket.recv(_READ_BYTES)
        if not piece:
            why = "" if self._greeted else " at once, as nodes before release 0.4.0 do"
            raise OSError(errno.ECONNRESET, f"it ended the session{why}")
        self._received += piece

    def _enter(self) -> None:
        """A call that was interrupted, or is being so by a signal's handler, may lose bytes."""
        if self._busy:
            raise OSError(errno.ECONNABORTED, "a call was interrupted")
        self._busy = True


def _without_long_turns(work: Callable[[], None], size: int) -> None:
    """Python's `ssl` gives up the interpreter's lock for every 16 KiB, and a thread that computes
    then keeps it for a whole turn of 5 ms. So turns are short while a large frame arrives.
    """
    if size < _LARGE_BYTES or (usual := sys.getswitchinterval()) < 2 * _SHORT_TURN:
        work()
        return
    try:
        sys.setswitchinterval(_SHORT_TURN)
        work()
    finally:
        sys.setswitchinterval(usual + 1e-7)  # It rounds down to microseconds.


def _frame_end(received: bytearray) -> int:
    return 4 + int.from_bytes(received[:4], "big")


def _connect(address: str, ca: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    with socket.create_connection((host, int(port)), _CONNECT_TIMEOUT) as plain:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.sendall(_PREFACE)
        ready = _trusting(ca).wrap_socket(plain, server_hostname=host) if ca else plain.dup()
    ready.setblocking(False)
    _all.add(ready)
    return ready


@functools.cache
def _trusting(ca: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=ca)


def _close_parents_sockets() -> None:
    """Otherwise a node would not notice that the parent has died."""
    for each in list(_all):
        each.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_parents_sockets)
