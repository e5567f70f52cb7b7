"""One connection to one node, with the stream that carries its transactions."""

import itertools
import math
import os
import threading
from collections.abc import Callable, Iterator
from queue import Empty, SimpleQueue
from time import monotonic
from typing import Any, Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from branchgraph._config import Config
from branchgraph._errors import Error, InvalidArgument, NodeLost, from_rpc
from branchgraph._pace import caller
from branchgraph.v1.transactions_pb2 import Replies, Reply, Request, Requests

M = TypeVar("M", bound=Message)

SLOW = 0.5  # A node that takes this long to fail a call may be cut off from the majority.
SILENT_AFTER = 0.75
STAYS = math.inf  # The patience of a call that no other node could take over.
_PING_WHEN_WAITING = 0.2
_PING_WHEN_IDLE = 5.0
_LATE_AFTER = 0.15
_SECOND_LINE_AFTER = 0.25
_REPLY_SHARE = 0.4  # Of the timeout, for a reply of unknown size to arrive.
_LARGE_BYTES = 64 << 10
_DEAD_AFTER = 30.0
_BATCH_BYTES = 256 << 10
# Over a batch of more than 96 MiB a node would end the stream, with all its transactions.
_REQUEST_BYTES_MAX = 95 << 20
_STAMPS_PER_SECOND = 250_000 << 14
_PING = b""  # An empty batch.
_PATIENT = Requests(patient=True).SerializeToString()
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.max_metadata_size", 1 << 20),
    # A connection shared between channels would also share its reconnection backoff.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    # gRPC's own pings need no interpreter, so they keep transactions open while compiled code holds
    # its lock. Whether a node is lost is still decided here.
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.keepalive_timeout_ms", 86_400_000),
    ("grpc.http2.ping_timeout_ms", 86_400_000),
]


# gRPC's threads and sockets belong to the first process that opens a channel.
_grpc_process: int | None = None


def require_unforked() -> None:
    """Refuses at once what would otherwise hang until the timeout."""
    if _grpc_process is not None and _grpc_process != os.getpid():
        raise InvalidArgument(
            "this process was forked from one that had connected, and gRPC does not survive fork();"
            " use threads, or start processes with multiprocessing.get_context('spawn')"
        )


class Cluster(Protocol):
    """What a session needs of the client's other nodes."""

    config: Config

    def has_alternative_to(self, address: str) -> bool: ...

    def learn(self, address: str, replies: Replies) -> None: ...

    def keep_in_touch(self) -> None: ...


_Outgoing = tuple[bytes, bool]
"""A serialized batch, and whether its caller is in a hurry."""


class Waiter:
    """Hands a reply to the calling thread. A bare lock costs a fraction of an Event."""

    __slots__ = ("number", "ready", "refusal", "reply", "size")

    def __init__(self, number: int, size: int = 0) -> None:
        self.number = number
        self.size = size
        self.reply: Reply | None = None
        self.refusal: Error | None = None
        self.ready = threading.Lock()
        self.ready.acquire()

    def wait(self, seconds: float) -> bool:
        return self.reply is not None or self.ready.acquire(timeout=seconds)


class Session:
    """Any number of threads may call at once; requests that gather leave in one message.

    There is no timer thread. A caller that has waited for a while pings the node, which tells a
    slow request from a frozen node, and the stream's own sender renews idle transactions.

    On a slow line a ping queues behind large messages. So a call leaves the node only if that is
    silent on a second connection too, which carries nothing but pings. A call's `patience` is the
    silence, in seconds, after which it leaves.
    """

    def __init__(self, address: str, lane: int, cluster: Cluster) -> None:
        """`lane` names the node's thread that is to serve it; 0 leaves that to the node."""
        require_unforked()
        self.address = address
        self.opened_at = monotonic()
        self.end: Error | None = None
        self.greeted = False
        self.draining = False
        self.cluster_now = 0
        self._cut_off = False
        self._cluster = cluster
        self._heard_at = self.opened_at
        self._pinged_at: float | None = self.opened_at  # The greeting is awaited like a pong.
        self._lane = lane
        self._second_line: Session | None = None
        self._second_line_lock = threading.Lock()
        self._clock_offset: int | None = None
        self._settled = threading.Event()  # Greeted, or ended.
        self._ids = itertools.count(1)
        self._waiters: dict[int, Waiter] = {}
        self._outbox: SimpleQueue[_Outgoing | None] = SimpleQueue()
        self._headers = [("authorization", f"Bearer {cluster.config.token}")]
        if lane:
            self._headers.append(("branchgraph-lane", str(lane)))
        self._channel = _open_channel(address, cluster.config)
        self._stream = self._channel.stream_stream(
            "/branchgraph.v1.Transactions/Session", response_deserializer=Replies.FromString
        )(self._batches(), metadata=[*self._headers, ("branchgraph-pings", "1")])
        self._reader = threading.Thread(target=self._read, name="branchgraph-session", daemon=True)
        self._reader.start()

    def is_late(self) -> bool:
        """Too early to give up on its calls, but those sent now might have to be moved as well."""
        return self.greeted and self._silence() > _LATE_AFTER

    def is_silent(self) -> bool:
        return self._silence() > SILENT_AFTER

    def await_greeting(self, deadline: float, patience: float) -> None:
        """Raises unless requests can be sent. Until it returns, the node has received none."""
        if not self.greeted:
            self._await(self._settled.wait, deadline, patience)
        if self.end is not None:
            raise self._end_error()

    def ask(self, request: Request, deadline: float, patience: float) -> Reply:
        return self.receive(self.send(request, deadline), deadline, patience)

    def send(self, request: Request, deadline: float) -> Waiter:
        """Sends a request, after the greeting."""
        request.id = number = next(self._ids)
        left = deadline - monotonic()
        # The node gets less time than the client, so that its answer arrives.
        request.timeout_millis = max(1, int(1000 * (left - min(left / 4, 0.25))))
        batch = _batch_of(request)
        self._waiters[number] = waiter = Waiter(number, len(batch))
        if self.end is None:
            self._outbox.put((batch, caller.is_hurried()))
        return waiter

    def receive(self, waiter: Waiter, deadline: float, patience: float) -> Reply:
        try:
            if self.end is None and waiter.reply is None:
                self._await(waiter.wait, deadline, patience)
                caller.released()
        finally:
            self._waiters.pop(waiter.number, None)
        if waiter.reply is None:
            raise waiter.refusal or self._end_error()
        return waiter.reply

    def roll_back(self, transaction: int) -> None:
        """Takes no lock and does not wait, so a finalizer may call it."""
        if self.end is None:
            request = Request(transaction=transaction)
            request.rollback.SetInParent()
            self._outbox.put((_batch_of(request), False))

    def call(
        self, method: str, request: Message, reply: type[M], deadline: float, patience: float
    ) -> M:
        """One attempt at a unary call, after the greeting."""
        try:
            future = self._channel.unary_unary(f"/branchgraph.v1.{method}").future(
                request.SerializeToString(), timeout=deadline - monotonic(), metadata=self._headers
            )
        except ValueError:  # The channel has just been closed.
            raise self._end_error() from None
        done = threading.Event()
        future.add_done_callback(lambda _: done.set())
        slow_at = monotonic() + SLOW * patience / SILENT_AFTER

        def wait(seconds: float) -> bool:
            if done.wait(seconds):
                return True
            if self._cut_off and monotonic() > slow_at and self._has_alternative():
                raise NodeLost.at(self.address, "it is cut off from the other nodes")
            return False

        try:
            self._await(wait, deadline, patience)
            return reply.FromString(future.result())
        except grpc.RpcError as failure:
            if failure.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
                raise self._timed_out() from None
            raise from_rpc(self.address, failure) from None
        except grpc.FutureCancelledError:
            raise self._end_error() from None
        finally:
            future.cancel()

    def close(self, cause: Error) -> None:
        self._abort(cause)
        if threading.current_thread() is not self._reader:
            self._reader.join(1)

    def _abort(self, cause: Error) -> None:
        self.end = self.end or cause
        self._stream.cancel()

    def _has_alternative(self) -> bool:
        return self._cluster.has_alternative_to(self.address)

    def _timed_out(self) -> NodeLost:
        """A node that answers pings is up, so the error must not send the user looking for it."""
        if self.greeted and not self.is_silent():
            return NodeLost.slow(self.address)
        return NodeLost.at(self.address, "the time ran out")

    def _await(self, wait: Callable[[float], bool], deadline: float, patience: float) -> None:
        deadline -= 0.02  # The error is due within the timeout, not just after it.
        while not wait(max(0, min(deadline - monotonic(), 0.1))):
            now = monotonic()
            if now >= deadline:
                raise self._timed_out()
            if patience != STAYS and self._is_frozen(patience):
                raise NodeLost.at(self.address, "it fell silent")
            self._ping_if_due()
            self._check_alive()

    def _ping_if_due(self) -> None:
        if self._pinged_at is None and monotonic() - self._heard_at > _PING_WHEN_WAITING:
            self._pinged_at = monotonic()
            self._outbox.put((_PING, False))

    def _is_frozen(self, patience: float) -> bool:
        """Whether the node has been silent for that long, and another could take over."""
        if self._silence() <= _SECOND_LINE_AFTER or not self._has_alternative():
            return False
        if self.greeted and self._may_be_slow():
            second = self._open_second_line()
            second._ping_if_due()
            if second.end is None and second._silence() <= patience - _SECOND_LINE_AFTER:
                return False
        return self._silence() > patience

    def _may_be_slow(self) -> bool:
        """Otherwise this connection alone may have died, as when a firewall has forgotten it."""
        limit = _REPLY_SHARE * self._cluster.config.timeout
        unanswered = sum(waiter.size for waiter in list(self._waiters.values()))
        return unanswered > _LARGE_BYTES or self._silence() < limit

    def _open_second_line(self) -> "Session":
        with self._second_line_lock:
            second = self._second_line
            if second is None or (second.end and second.opened_at < self._heard_at):
                second = self._second_line = Session(self.address, self._lane, self._cluster)
        if self.end is not None:
            second._abort(self.end)
        return second

    def _silence(self) -> float:
        pinged_at = self._pinged_at
        return 0 if pinged_at is None else monotonic() - pinged_at

    def _check_alive(self) -> None:
        # One message may take as long as a call.
        limit = max(_DEAD_AFTER, self._cluster.config.timeout if self._is_only_slow() else 0)
        if self._silence() > limit:
            self._abort(NodeLost.at(self.address, f"it has been silent for {limit:.0f} s"))

    def _is_only_slow(self) -> bool:
        second = self._second_line
        return second is not None and second.end is None and second._heard_at > self._heard_at + 1

    def _end_error(self) -> Error:
        """A copy, since several threads raise it."""
        end = self.end or NodeLost.at(self.address, "the connection was closed")
        return type(end)(str(end))

    def _batches(self) -> Iterator[bytes]:
        """Runs on gRPC's sender thread. Serialized batches merge by concatenation."""
        while True:
            began = monotonic()
            try:
                first = self._outbox.get(timeout=_PING_WHEN_IDLE)
            except Empty:
                # If this thread was held up, so was the reader, which may have an answer waiting.
                if monotonic() - began < 2 * _PING_WHEN_IDLE:
                    self._check_alive()
                self._pinged_at = self._pinged_at or monotonic()
                first = _PING, False
            if first is None:
                return
            gathered, hurried = bytearray(first[0]), first[1]
            while gathered and len(gathered) < _BATCH_BYTES and not self._outbox.empty():
                more = self._outbox.get()
                if more is None:
                    return
                if more[0] == _PING:  # It only gets its answer if it travels alone.
                    yield self._dated(_PING)
                gathered += more[0]
                hurried |= more[1]
            if gathered and not hurried:
                gathered += _PATIENT
            yield self._dated(bytes(gathered))

    def _dated(self, batch: bytes) -> bytes:
        if self._clock_offset is None:
            return batch
        now = self._clock_offset + int(monotonic() * _STAMPS_PER_SECOND)
        return batch + Requests(now=now).SerializeToString()

    def _read(self) -> None:
        try:
            for replies in self._stream:
                self._receive(replies)
        except grpc.RpcError as failure:
            self.end = self.end or self._blame(from_rpc(self.address, failure))
        finally:
            self.end = self.end or NodeLost.at(self.address, "it ended the session")
            self._outbox.put(None)
            self._settled.set()
            for number in list(self._waiters):
                self._hand_over(number, None)
            self._channel.close()
            if self._second_line is not None:
                self._second_line._abort(self.end)
            if self.greeted:
                self._cluster.keep_in_touch()

    def _blame(self, error: Error) -> Error:
        """A node ends the stream over a message that it has no room for, and cannot say which.

        If only one request is large, that one is refused. All others have just lost their node.
        """
        if not (self.greeted and isinstance(error, InvalidArgument)):
            return error
        large = [each for each in list(self._waiters.values()) if each.size > _LARGE_BYTES]
        if len(large) == 1:
            large[0].refusal = error
        return NodeLost.at(self.address, f"it ended the session over a request: {error}")

    def _receive(self, replies: Replies) -> None:
        self._heard_at = monotonic()
        self._pinged_at = None
        self.cluster_now = max(self.cluster_now, replies.now)
        self._clock_offset = replies.now - int(self._heard_at * _STAMPS_PER_SECOND)
        self.draining |= replies.draining
        self._cut_off = replies.cut_off
        self._cluster.learn(self.address, replies)
        if not self.greeted:
            self.greeted = True
            self._settled.set()
        for reply in replies.replies:
            self._hand_over(reply.id, reply)

    def _hand_over(self, number: int, reply: Reply | None) -> None:
        waiter = self._waiters.pop(number, None)
        if waiter is not None:
            waiter.reply = reply
            waiter.ready.release()


def _batch_of(request: Request) -> bytes:
    batch = Requests(requests=(request,)).SerializeToString()
    if len(batch) > _REQUEST_BYTES_MAX:
        raise InvalidArgument("a request holds at most 95 MiB; ask for less")
    return batch


def _open_channel(address: str, config: Config) -> Any:
    global _grpc_process
    _grpc_process = os.getpid()
    target = f"dns:///{address}"
    if not config.ca:
        return grpc.insecure_channel(target, _CHANNEL_OPTIONS)
    credentials = grpc.ssl_channel_credentials(config.ca.encode())
    return grpc.secure_channel(target, credentials, _CHANNEL_OPTIONS)
