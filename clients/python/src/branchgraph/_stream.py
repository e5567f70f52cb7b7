"""Decides which thread writes and reads a session's socket."""

import threading
from collections import deque
from collections.abc import Callable
from queue import Empty, SimpleQueue
from time import monotonic
from typing import Protocol

from google.protobuf.message import DecodeError

from branchgraph._errors import Error, NodeLost
from branchgraph._exit import Thread
from branchgraph._socket import FrameSocket, is_from_socket
from branchgraph._values import field_encoder
from branchgraph.v1.transactions_pb2 import Replies, Requests

IDLE_TIME = 5.0
_NEWS_GAP = 1.0
_LINGER_TIME = 0.1
_BATCH_BYTES = 256 << 10
_STAMPS_PER_SECOND = 250_000 << 14

_as_request = field_encoder(Requests.REQUESTS_FIELD_NUMBER)


def _is_breakage(failure: BaseException) -> bool:
    """Anything else comes from a signal's handler, and must reach the program."""
    return is_from_socket(failure) or isinstance(failure, DecodeError)


class Owner(Protocol):
    """What a stream needs of its session."""

    def expects_replies(self) -> bool: ...

    def serves_others(self) -> bool: ...

    def on_replies(self, replies: Replies) -> None: ...

    def on_idle(self, held_up: bool) -> None: ...

    def on_end(self, cause: Error) -> None: ...


class Stream:
    """Waking another thread costs more than all the rest of a call. So a caller may write and read
    the socket itself, and the stream's two threads do only what is left: one sends in batches what
    was queued, and the other reads while replies are due and no caller listens.
    """

    def __init__(self, address: str, owner: Owner) -> None:
        self.end: Error | None = None
        self._address = address
        self._owner = owner
        self._socket: FrameSocket | None = None
        self._clock_offset: int | None = None
        # Encoded requests, with whether their callers are in a hurry. None wakes the sender.
        self._outbox: SimpleQueue[tuple[bytes | None, bool] | None] = SimpleQueue()
        self._lingering: deque[bytes] = deque()
        self._sender_lingers = False
        # Its one entry names the thread that reads. No lock can be taken and noted in one step.
        self._listener: dict[None, int] = {}
        self._listener_due = 0.0
        self._reader_calls: SimpleQueue[None] = SimpleQueue()
        self._sender = Thread(target=self._send_all, name="branchgraph-send", daemon=True)
        self._reader: threading.Thread | None = None

    def open(self, ca: str, opening: bytes) -> None:
        self._sender.start()
        if self.end is not None:
            return
        self._reader = Thread(
            target=self._read_all, args=(ca, opening), name="branchgraph-read", daemon=True
        )
        self._reader.start()

    def abort(self, cause: Error) -> None:
        self.end = self.end or cause
        self._outbox.put(None)

    def await_closing(self) -> None:
        if self._sender.is_alive() and threading.current_thread() is not self._sender:
            self._sender.join(1)

    def queue(self, request: bytes | None, hurried: bool = False) -> None:
        """None is a ping. This takes no lock and does not wait, so a finalizer may call it."""
        self._outbox.put((request, hurried))

    def send_with_next(self, request: bytes) -> None:
        """For a request that has no reply and can wait a moment, which saves it a packet."""
        self._lingering.append(request)
        if not self._sender_lingers:
            self._outbox.put(None)

    def send_now(self, request: bytes, hurried: bool) -> None:
        """An interrupt in here ends the stream."""
        if not self._outbox.empty():
            self._outbox.put((request, hurried))
            return
        batch = self._new_batch()
        batch.append(request)
        if not self._write(batch, hurried):
            self._outbox.put(None)

    def listen(self, done: Callable[[], bool], seconds: float) -> bool:
        """Reads until that is true or the time is over. Returns False if another thread reads.

        An interrupt ends the stream, unless it comes while nothing arrives.
        """
        socket, thread = self._socket, threading.get_ident()
        try:
            if socket is None or self._listener.setdefault(None, thread) != thread:
                return False
            until = self._listener_due = monotonic() + seconds
            while not done() and socket.await_readable(seconds):
                self._read(socket)
                if (seconds := until - monotonic()) <= 0:
                    break
            self._stop_listening(thread)
        except BaseException as failure:
            self._stop_listening(thread)
            if not _is_breakage(failure):
                raise
            self._fail(failure)
        return self.end is None

    def is_read_by_caller(self) -> bool:
        return self._listener.get(None) == threading.get_ident()

    def take_news(self) -> None:
        """Reads what has come while nobody listened, such as the end of the connection."""
        try:
            if self._socket is not None and self._socket.await_readable(0):
                self.listen(lambda: False, 0)
        except OSError as failure:
            if not _is_breakage(failure):
                raise
            self._fail(failure)

    def is_still(self) -> bool:
        """Whether nothing waits to be sent or read, so that any silence is the node's."""
        socket = self._socket
        if socket is None or socket.is_within_frame() or not self._outbox.empty():
            return False
        try:
            return not socket.await_readable(0)
        except OSError as failure:
            if not _is_breakage(failure):
                raise
            return False

    def call_reader(self) -> None:
        if not self._listener and self._owner.expects_replies() and self._reader_calls.empty():
            self._reader_calls.put(None)

    def _stop_listening(self, thread: int) -> None:
        if self._listener.get(None) == thread:
            self._listener.pop(None, None)  # The reader may have just cleared it.
        self.call_reader()

    def _read(self, socket: FrameSocket) -> None:
        try:
            for message in socket.read():
                replies = Replies.FromString(message)
                self._clock_offset = replies.now - int(monotonic() * _STAMPS_PER_SECOND)
                self._owner.on_replies(replies)
        except BaseException as failure:
            self._fail(failure)
            raise

    def _new_batch(self) -> list[bytes]:
        batch = []
        while self._lingering:
            try:
                batch.append(self._lingering.popleft())
            except IndexError:  # Another thread was first.
                break
        return batch

    def _write(self, batch: list[bytes], hurried: bool) -> bool:
        """False if some of it has to wait for room."""
        socket = self._socket
        if socket is None or self._clock_offset is None:  # Only pings come before the greeting.
            return True
        now = self._clock_offset + int(monotonic() * _STAMPS_PER_SECOND)
        rest = Requests(patient=not hurried, now=now).SerializeToString()
        try:
            return socket.write(b"".join([*map(_as_request, batch), rest]))
        except BaseException as failure:
            self._fail(failure)
            if _is_breakage(failure):
                return True
            raise

    def _is_wanted(self) -> bool:
        is_caller = threading.current_thread() not in (self._sender, self._reader)
        return is_caller or self._owner.serves_others()

    def _fail(self, failure: BaseException) -> None:
        reason = getattr(failure, "strerror", None) or str(failure) or "a call was interrupted"
        self.abort(NodeLost.at(self._address, reason))

    def _read_all(self, ca: str, opening: bytes) -> None:
        def is_quiet() -> bool:
            return not self._owner.expects_replies()

        try:
            socket = self._socket = FrameSocket(self._address, ca, self._is_wanted)
            if self.end is not None:
                socket.close()
            socket.write(opening)
            while self.end is None:
                self.listen(is_quiet, _NEWS_GAP)
                try:
                    self._reader_calls.get(timeout=_NEWS_GAP)
                except Empty:
                    if monotonic() > self._listener_due:  # A signal's handler may be holding it up.
                        self._listener.clear()
                    self.take_news()
        except Exception as failure:
            self._fail(failure)

    def _send_all(self) -> None:
        try:
            while self.end is None:
                self._send_next()
                self.call_reader()
                while self.end is None and self._socket and not self._socket.write(None):
                    self._socket.await_writable(_LINGER_TIME)
        except Exception as failure:
            self._fail(failure)
        if self._socket is not None:
            self._socket.hang_up()
        self._reader_calls.put(None)
        self._owner.on_end(self.end or NodeLost.at(self._address, "the connection was closed"))
        if self._socket is not None:
            self._socket.close()

    def _send_next(self) -> None:
        # In this order, whoever adds a request meanwhile is either seen or wakes this thread.
        self._sender_lingers = False
        lingers = self._sender_lingers = bool(self._lingering)
        began = monotonic()
        try:
            item = self._outbox.get(timeout=_LINGER_TIME if lingers else IDLE_TIME)
        except Empty:
            if not lingers:
                self._owner.on_idle(held_up=monotonic() - began > 2 * IDLE_TIME)
            self._send_gathered(None)
        else:
            if item is not None:
                self._send_gathered(item)

    def _send_gathered(self, item: tuple[bytes | None, bool] | None) -> None:
        batch, size, hurried = self._new_batch(), 0, False
        while item is not None:
            if item[0] is None:  # A ping only gets its answer if it travels alone.
                self._write([], hurried=False)
            else:
                batch.append(item[0])
                size += len(item[0])
            hurried |= item[1]
            item = None if size >= _BATCH_BYTES or self._outbox.empty() else self._outbox.get()
        if batch:
            self._write(batch, hurried)
