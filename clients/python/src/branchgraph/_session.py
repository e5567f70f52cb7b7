"""One connection to one node, with the stream that carries its transactions."""

import itertools
import math
import threading
import weakref
from collections.abc import Callable
from time import monotonic
from typing import Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from branchgraph._channel import Channel, require_unforked
from branchgraph._config import Config
from branchgraph._errors import Error, InvalidArgument, NodeLost, Stalled, from_problem, from_rpc
from branchgraph._pace import caller
from branchgraph._stall import StallWatch
from branchgraph._stream import Stream
from branchgraph.v1.sessions_pb2 import OpenSession
from branchgraph.v1.transactions_pb2 import Replies, Reply, Request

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
_MOVED_MAX = 128  # More show a backlog, and resolving them would take longer than most stalls.
_DEAD_AFTER = 30.0
_WAIT_SLICE = 0.1
# Over a batch of more than 96 MiB a node would end the stream, with all its transactions.
_REQUEST_BYTES_MAX = 95 << 20


def millis_for_node(deadline: float) -> int:
    """The node gets less time than the client, so that its answer arrives."""
    left = deadline - monotonic()
    return max(1, int(1000 * (left - min(left / 4, 0.25))))


class Cluster(Protocol):
    """What a session needs of the client's other nodes."""

    config: Config

    def has_alternative_to(self, address: str) -> bool: ...

    def has_healthy_partner(self, address: str) -> bool: ...

    def is_shut_out(self, address: str) -> bool: ...

    def learn(self, address: str, replies: Replies) -> None: ...

    def keep_in_touch(self) -> None: ...


class Waiter:
    """Hands a reply to the calling thread. A bare lock costs a fraction of an Event."""

    __slots__ = (
        "ended",
        "leaves_if_cut_off",
        "leaves_if_stalled",
        "listens",
        "number",
        "ready",
        "refusal",
        "reply",
        "sent_at",
        "size",
    )

    def __init__(self, number: int, size: int = 0, listens: bool = False) -> None:
        self.number = number
        self.listens = listens
        """Its thread may read the socket."""
        self.leaves_if_cut_off = False
        self.leaves_if_stalled = False
        self.sent_at = monotonic()
        self.size = size
        self.ended = False
        self.reply: Reply | None = None
        self.refusal: Error | None = None
        self.ready = threading.Lock()
        self.ready.acquire()

    def has_reply(self) -> bool:
        return self.reply is not None

    def wait(self, seconds: float) -> bool:
        return self.ended or self.ready.acquire(timeout=seconds)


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
        self.greeted = False
        self.draining = False
        self.cluster_now = 0
        self._cut_off = False
        self._serves_other_threads = False
        self._cluster = cluster
        self._heard_at = self.opened_at
        self._pinged_at: float | None = self.opened_at  # The greeting is awaited like a pong.
        self._lane = lane
        self._stalls = StallWatch()
        self._second_line: Session | None = None
        self._second_line_lock = threading.Lock()
        self._settled = threading.Event()  # Greeted, or ended.
        self._ids = itertools.count(1)
        self._waiters: dict[int, Waiter] = {}
        self._open_transactions: dict[int, weakref.ref[object]] = {}
        self._channel = Channel(address, cluster.config)
        self._stream = Stream(address, self)

    def open(self, keep: Callable[["Session"], None]) -> "Session":
        """Connects once `keep` has noted it, so that no interrupt leaves it without an owner."""
        config = self._cluster.config
        opening = OpenSession(token=config.token, lane=self._lane, pinger=self._channel.pinger)
        try:
            keep(self)
            self.end_if_shut_out()
            self._stream.open(config.ca, opening.SerializeToString())
        except BaseException:
            self._stream.abort(NodeLost.at(self.address, "a call was interrupted"))
            raise
        return self

    def end_if_shut_out(self) -> None:
        if self._cluster.is_shut_out(self.address):
            cause = "it has retired, and its key is no longer trusted"
            self._stream.abort(NodeLost.at(self.address, cause))

    @property
    def end(self) -> Error | None:
        return self._stream.end

    def is_late(self) -> bool:
        """Too early to give up on its calls, but those sent now might have to be moved as well."""
        return self._stalls.is_stalled or (self.greeted and self._silence() > _LATE_AFTER)

    def is_silent(self) -> bool:
        return self._silence() > SILENT_AFTER

    def await_greeting(self, deadline: float, patience: float) -> None:
        """Raises unless requests can be sent. Until it returns, the node has received none."""
        if not self.greeted:
            self._await(self._settled.wait, deadline, patience)
        elif not self._waiters:
            self._stream.take_news()
        if self._stream.end is not None:
            raise self._end_error()

    def ask(self, request: Request, deadline: float, patience: float) -> Reply:
        request.timeout_millis = millis_for_node(deadline)
        return self.receive(self.send(request, blocking=True), deadline, patience)

    def send(self, request: Request, blocking: bool, edits: bytes = b"") -> Waiter:
        """Sends a request, after the greeting. `blocking` says that `receive` follows at once.

        `edits` are encoded already, and belong to the request.
        """
        request.id = number = next(self._ids)
        encoded = request.SerializeToString() + edits
        size = len(encoded)
        if size > _REQUEST_BYTES_MAX:
            raise InvalidArgument("a request holds at most 95 MiB; ask for less")
        waiter = Waiter(number, size, blocking and self._may_use_socket(request.transaction))
        try:
            self._waiters[number] = waiter
            send = self._stream.send_now if waiter.listens else self._stream.queue
            send(encoded, caller.is_hurried())
        except BaseException:
            self._waiters.pop(number, None)
            raise
        return waiter

    def _may_use_socket(self, transaction: int) -> bool:
        """A signal, which only the main thread handles, must not end or hold up other work."""
        if threading.current_thread() is not threading.main_thread():
            self._serves_other_threads = True
            return True
        others = len(self._open_transactions) - (transaction in self._open_transactions)
        return (
            not (others or self._waiters or self._serves_other_threads)
            or self._stream.is_read_by_caller()  # A signal's handler, for which nobody would read.
        )

    def receive(self, waiter: Waiter, deadline: float, patience: float) -> Reply:
        try:
            if self._stream.end is None and waiter.reply is None:
                if waiter.listens:
                    first = self._stalls.overdue_after() if waiter.leaves_if_stalled else math.inf
                    self._stream.listen(
                        waiter.has_reply, min(first, _WAIT_SLICE, (deadline - monotonic()) / 2)
                    )
                if waiter.reply is None:
                    self._stream.call_reader()
                    if waiter.leaves_if_stalled and self._has_stalled(waiter, deadline):
                        raise Stalled.at(self.address, "it stalled")
                    self._await(waiter.wait, deadline, patience, waiter.leaves_if_cut_off)
                caller.released()
        finally:
            self._waiters.pop(waiter.number, None)
        if waiter.reply is None:
            raise waiter.refusal or self._end_error()
        return waiter.reply

    def _has_stalled(self, waiter: Waiter, deadline: float) -> bool:
        if not self._cluster.has_healthy_partner(self.address):
            return False
        silence = monotonic() - max(waiter.sent_at, self._heard_at)
        return self._stalls.outwaits(
            waiter.wait, self._could_leave, self._ping, silence, deadline - _WAIT_SLICE
        )

    def _could_leave(self) -> bool:
        waiters = list(self._waiters.values())
        small = len(waiters) <= _MOVED_MAX and all(each.size <= _LARGE_BYTES for each in waiters)
        return small and self._stream.is_still()

    def keep_open(self, transaction: int, holder: object) -> None:
        """Renews a transaction between its requests, until it ends or its holder is forgotten."""
        # A `__del__` would run for every transaction, and a Ctrl-C that falls into one is lost.
        self._open_transactions[transaction] = weakref.ref(
            holder, lambda _: self.roll_back(transaction, urgent=True)
        )
        if not self._channel.is_pinging:
            self._channel.keep_pinging()

    def forget(self, transaction: int) -> None:
        self._open_transactions.pop(transaction, None)

    def roll_back(self, transaction: int, urgent: bool) -> None:
        """Takes no lock and does not wait, so a finalizer may call it."""
        self.forget(transaction)
        request = Request(transaction=transaction)
        request.rollback.SetInParent()
        if urgent:
            self._stream.queue(request.SerializeToString())
        else:
            self._stream.send_with_next(request.SerializeToString())

    def call(
        self, method: str, request: Message, reply: type[M], deadline: float, patience: float
    ) -> M:
        """One attempt at a unary call, after the greeting."""
        future = self._channel.start(method, request.SerializeToString(), deadline - monotonic())
        if future is None:
            raise self._end_error()
        done = threading.Event()
        future.add_done_callback(lambda _: done.set())
        try:
            self._await(done.wait, deadline, patience, leaves_if_cut_off=True)
            return reply.FromString(future.result())
        except (grpc.RpcError, NodeLost) as failure:
            error = failure if isinstance(failure, NodeLost) else self._translate(failure)
            if isinstance(error, NodeLost):
                self._channel.reconnect()
            raise error from None
        except grpc.FutureCancelledError:
            raise self._end_error() from None
        finally:
            future.cancel()

    def _translate(self, failure: grpc.RpcError) -> Error:
        if failure.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
            return self._timed_out()
        return from_rpc(self.address, failure)

    def close(self, cause: Error) -> None:
        self._stream.abort(cause)
        self._stream.await_closing()

    def _has_alternative(self) -> bool:
        return self._cluster.has_alternative_to(self.address)

    def _timed_out(self) -> NodeLost:
        """A node that answers pings is up, so the error must not send the user looking for it."""
        if self.greeted and not self.is_silent():
            return NodeLost.slow(self.address)
        return NodeLost.at(self.address, "the time ran out")

    def _await(
        self,
        wait: Callable[[float], bool],
        deadline: float,
        patience: float,
        leaves_if_cut_off: bool = False,
    ) -> None:
        slow_at = monotonic() + SLOW * patience / SILENT_AFTER
        deadline -= 0.02  # The error is due within the timeout, not just after it.
        while not wait(max(0, min(deadline - monotonic(), _WAIT_SLICE))):
            now = monotonic()
            if now >= deadline:
                raise self._timed_out()
            if patience != STAYS and self._is_frozen(patience):
                raise NodeLost.at(self.address, "it fell silent")
            if leaves_if_cut_off and self._cut_off and now > slow_at and self._has_alternative():
                raise NodeLost.at(self.address, "it is cut off from the other nodes")
            self._ping_if_due()
            self._check_alive()

    def _ping_if_due(self) -> None:
        if monotonic() - self._heard_at > _PING_WHEN_WAITING:
            self._ping()

    def _ping(self) -> None:
        if self._pinged_at is None:
            self._pinged_at = monotonic()
            self._stream.queue(None)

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
                second = Session(self.address, self._lane, self._cluster).open(self._keep_second)
        if self.end is not None:
            second._stream.abort(self.end)
        return second

    def _keep_second(self, line: "Session") -> None:
        self._second_line = line

    def _silence(self) -> float:
        pinged_at = self._pinged_at
        return 0 if pinged_at is None else monotonic() - pinged_at

    def _check_alive(self) -> None:
        # One message may take as long as a call.
        limit = max(_DEAD_AFTER, self._cluster.config.timeout if self._is_only_slow() else 0)
        if self._silence() > limit:
            self._stream.abort(NodeLost.at(self.address, f"it has been silent for {limit:.0f} s"))

    def _is_only_slow(self) -> bool:
        second = self._second_line
        return second is not None and second.end is None and second._heard_at > self._heard_at + 1

    def _end_error(self) -> Error:
        """A copy, since several threads raise it."""
        end = self.end or NodeLost.at(self.address, "the connection was closed")
        return type(end)(str(end))

    def expects_replies(self) -> bool:
        return bool(self._waiters) or self._pinged_at is not None

    def serves_others(self) -> bool:
        """Whether more depends on it than a call that the main thread sees to itself."""
        waiters = list(self._waiters.values())
        return self._serves_other_threads or not all(waiter.listens for waiter in waiters)

    def on_idle(self, held_up: bool) -> None:
        # If the sender was held up, so was the reader, which may have an answer waiting.
        if not held_up:
            self._check_alive()
        self._pinged_at = self._pinged_at or monotonic()
        self._stream.queue(None)

    def on_end(self, cause: Error) -> None:
        self._settled.set()
        for number in list(self._waiters):
            self._hand_over(number, None)
        self._channel.close()
        if self._second_line is not None:
            self._second_line._stream.abort(cause)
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

    def on_replies(self, replies: Replies) -> None:
        if replies.HasField("end"):
            self._stream.abort(self._blame(from_problem(replies.end)))
            return
        self._heard_at = monotonic()
        self._pinged_at = None
        self._stalls.heard(self._heard_at, replies.queued_millis)
        self.cluster_now = max(self.cluster_now, replies.now)
        self.draining |= replies.draining
        self._cut_off = replies.cut_off
        self._cluster.learn(self.address, replies)
        if not self.greeted:
            self.greeted = True
            self._settled.set()
        for reply in replies.replies[:]:
            self._hand_over(reply.id, reply)

    def _hand_over(self, number: int, reply: Reply | None) -> None:
        waiter = self._waiters.pop(number, None)
        if waiter is not None:
            self._stalls.answered(max(0, self._heard_at - waiter.sent_at))
            waiter.reply = reply
            waiter.ended = True
            waiter.ready.release()
