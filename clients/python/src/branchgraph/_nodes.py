"""The nodes that the client may use, the choice among them, and a call's tries."""

import functools
import itertools
import os
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from time import monotonic

from google.protobuf import descriptor_pool
from google.protobuf.descriptor_pb2 import MethodOptions
from google.protobuf.message import Message

from branchgraph._config import TIMEOUT_MAX, Config
from branchgraph._errors import Error, InvalidArgument, NodeLost, OutcomeUnknown, Unavailable
from branchgraph._exit import Thread
from branchgraph._pace import RetryBudget
from branchgraph._pipeline import Pipeline
from branchgraph._session import SILENT_AFTER, SLOW, M, Session
from branchgraph.v1 import cluster_pb2
from branchgraph.v1.transactions_pb2 import Replies, ShutOutNodes

_PROBE_GAP = 0.5
_SHUN_TIME = 5.0
_RECONNECTION_GAP = 1.0
_RESERVE = 0.15
_OTHER_CANDIDATES = 8
_LONG_QUEUE_MILLIS = 300
_CLOSED = "the database was closed; connect again"

# Its own generator: the client neither follows nor disturbs a user's random.seed().
_random = random.Random()


def backoff(earlier_waits: int) -> None:
    """Sleeps for a random time that doubles with each earlier wait, up to 128 ms."""
    time.sleep(_random.uniform(0, 0.001 * 2 ** min(earlier_waits, 7)))


def is_idempotent(method: str) -> bool:
    """What the API declares of a call such as "Branches/Fork". It promises nothing of others."""
    service, _, name = method.partition("/")
    try:
        declared = descriptor_pool.Default().FindServiceByName(f"branchgraph.v1.{service}")
        options = declared.methods_by_name[name].GetOptions()
    except KeyError:
        return False
    return bool(options.idempotency_level != MethodOptions.IDEMPOTENCY_UNKNOWN)


class Node:
    """What the client knows of one node's health."""

    def __init__(self, address: str, nodes: "Nodes") -> None:
        self.address = address
        self.shunned_until = 0.0
        self.committed_at = 0.0
        """When it last acknowledged a write, and so reached a majority."""
        self.partners: Sequence[str] = ()
        """The nodes that hold the same shards, and take over if this one fails."""
        self.retries = RetryBudget()
        self._nodes = nodes
        self._lock = threading.Lock()
        self._session: Session | None = None
        self._on_lanes: dict[int, Session] = {}
        self._failed_before = False

    def session(self) -> Session:
        """The open session, or a new one."""
        with self._lock:
            if self._nodes.closed:
                raise InvalidArgument(_CLOSED)
            if self._session is None or self._session.end is not None:
                self._failed_before = self._session is not None
                return Session(self.address, 0, self._nodes).open(functools.partial(self._keep, 0))
            return self._session

    def session_on(self, lane: int) -> Session:
        """The session that this lane of the node serves. Until that is open, the usual one."""
        session = self._on_lanes.get(lane)
        if session is not None and session.greeted and session.end is None:
            return session
        with self._lock:
            session = self._on_lanes.get(lane)
            due = session is None or (session.end and monotonic() - session.opened_at > _PROBE_GAP)
            if lane and due and not self._nodes.closed:
                Session(self.address, lane, self._nodes).open(functools.partial(self._keep, lane))
        return self.session()

    def _keep(self, lane: int, session: Session) -> None:
        if lane:
            self._on_lanes = {**self._on_lanes, lane: session}
        else:
            self._session = session

    def _is_silent(
        self, session: Session, test: Callable[[Session], bool] = Session.is_silent
    ) -> bool:
        """Only a session that is waited on notices silence early, and that may be a lane's."""
        for each in self._on_lanes.values():
            if test(each) and each.greeted and each.end is None:
                return True
        return test(session)

    def is_healthy(self) -> bool:
        """Whether new work should come here. A failed node is probed in the background."""
        session = self._session
        if session is None:
            return True
        if session.end is not None:
            if monotonic() - session.opened_at > _PROBE_GAP:
                self.session()
            return False
        return (
            (session.greeted or not self._failed_before)
            and not session.is_silent()
            and not self._is_silent(session, Session.is_late)
            and not session.draining
            and monotonic() >= self.shunned_until
        )

    def is_responsive(self) -> bool:
        """Whether it answers at all, healthy or not."""
        session = self._session
        return bool(
            session and session.greeted and not session.end and not self._is_silent(session)
        )

    def is_out_of_reach(self) -> bool:
        """Whether its connection has failed or fallen silent. One still being made has not."""
        session = self._session
        return session is not None and (session.end is not None or self._is_silent(session))

    def sessions(self) -> list[Session]:
        with self._lock:
            return list(filter(None, [self._session, *self._on_lanes.values()]))

    def close(self) -> None:
        for session in self.sessions():
            session.close(InvalidArgument(_CLOSED))


class Nodes:
    def __init__(self, config: Config) -> None:
        config.note_token()
        self.config = config
        self.pipeline = Pipeline()
        self.closed = False
        self.client_id = secrets.randbits(64)
        self.sequence = itertools.count(1)
        self._process = os.getpid()
        self._reconnecting = threading.Lock()
        self._shut_out = ShutOutNodes()
        self._learning = threading.Lock()
        self._by_address = {address: Node(address, self) for address in config.nodes}
        # Serves whatever has no better place, so that a small client needs one connection.
        self._home = _random.choice(list(self._by_address.values()))

    def __len__(self) -> int:
        return len(self._by_address)

    def __reduce__(self) -> tuple[object, ...]:
        """A closed copy, with which an OutcomeUnknown can be resolved in another process.

        Errors end up in logs and job queues, so it lacks the token.
        """
        config = replace(self.config.without_token(), nodes=self._trusted())
        return Nodes, (config,), {"closed": True, "_shut_out": self._shut_out}

    def _trusted(self) -> tuple[str, ...]:
        return tuple(each for each in list(self._by_address) if not self.is_shut_out(each))

    def require_own_process(self) -> None:
        if self._process != os.getpid():  # Its commits' ids would also be the parent's.
            raise InvalidArgument(
                "a connection does not survive fork(); use threads, or start processes with"
                " multiprocessing.get_context('spawn')"
            )

    def choose(self, hint: str, avoid: Sequence[Node]) -> Node:
        """`hint` is the address that the cluster recommends; `avoid` have failed the caller."""
        self.require_own_process()
        hinted = self._named(hint)
        if (first := hinted or self._home) not in avoid and first.is_healthy():
            return first

        def fits(node: Node) -> bool:
            return node not in avoid and node.is_healthy()

        # Any other node would have to fetch all that the partners hold.
        for node in (*map(self._named, hinted.partners if hinted else ()), self._home):
            if node is not None and fits(node):
                return node
        if (healthy := self._find(fits)) is not None:
            self._home = healthy
            return healthy
        return (
            self._find(lambda node: node not in avoid and node.is_responsive())
            or (self.choose(hint, avoid[-1:]) if len(avoid) > 1 else None)
            or self._find(Node.is_responsive)
            or _random.choice(list(self._by_address.values()))
        )

    def candidates(self, addresses: Iterable[str]) -> list[Node]:
        """The named nodes that it may use, and a few others, which may reach what those hold."""
        named = filter(None, map(self._named, addresses))
        return list(dict.fromkeys([*named, *list(self._by_address.values())[:_OTHER_CANDIDATES]]))

    def _named(self, address: str) -> Node | None:
        if address and address not in self._by_address and not self.config.pinned:
            self._by_address.setdefault(address, Node(address, self))
        return self._by_address.get(address)

    def learn(self, address: str, replies: Replies) -> None:
        """Takes in what a node says of itself, and of others, which may outlast the config's."""
        for other in replies.nodes:
            self._named(other)
        if replies.HasField("shut_out"):
            self._hear_of(replies.shut_out)
        if replies.partners:
            self._by_address[address].partners = replies.partners[:]
        if replies.queued_millis > _LONG_QUEUE_MILLIS:
            self.pipeline.hold_back()

    def _hear_of(self, shut_out: ShutOutNodes) -> None:
        with self._learning:
            if shut_out.catalog_version > self._shut_out.catalog_version:
                self._shut_out = shut_out
        for node in filter(None, map(self._by_address.get, shut_out.client_addresses)):
            for session in node.sessions():
                session.end_if_shut_out()

    def is_shut_out(self, address: str) -> bool:
        """Its certificate still passes TLS's checks, so only this keeps the token from it."""
        return address in self._shut_out.client_addresses

    def keep_in_touch(self) -> None:
        """Only an open session tells of new nodes, so an idle client must not be left without."""
        if not self.config.pinned and not self.closed and self._reconnecting.acquire(False):
            with suppress(RuntimeError):  # The process is ending.
                Thread(target=self._reconnect, name="branchgraph-reconnect", daemon=True).start()

    def _reconnect(self) -> None:
        with suppress(InvalidArgument):  # The database was closed.
            while not self._find(Node.is_responsive):
                time.sleep(_RECONNECTION_GAP)
                _random.choice(list(self._by_address.values())).session()
            self._reconnecting.release()
            if not self._find(Node.is_responsive):
                self.keep_in_touch()

    @contextmanager
    def even_if_closed(self) -> Iterator["Nodes"]:
        """For learning an outcome, which is often asked for after `with` has closed the client."""
        self.require_own_process()
        if not self.closed:
            yield self
            return
        stand_in = Nodes(replace(self.config.with_token(), nodes=self._trusted()))
        stand_in._shut_out = self._shut_out  # A branch's route may still name such a node.
        try:
            yield stand_in
        finally:
            stand_in.close()

    def has_alternative_to(self, address: str) -> bool:
        return bool(
            self._find(lambda n: n.address != address and (n.is_healthy() or n.is_responsive()))
        )

    def has_healthy_partner(self, address: str) -> bool:
        partners = map(self._named, self._by_address[address].partners)
        return any(node is not None and node.is_healthy() for node in partners)

    @functools.cached_property
    def cluster_id(self) -> str:
        query = cluster_pb2.StatusQuery()
        return self.call("Cluster/GetStatus", query, cluster_pb2.ClusterStatus).cluster_id

    def call(
        self, method: str, request: Message, reply: type[M], timeout: float | None = None
    ) -> M:
        """Makes a unary call that is no change to the catalog."""
        attempts = Attempts(self, timeout)
        try:
            return attempts.send(method, request, reply)
        except Error as error:
            # Whatever a later try is told, the unanswered one may have been told otherwise.
            if attempts.unanswered:
                message = f"the change may have been made; look first. Cause: {error}"
                raise OutcomeUnknown(message) from None
            raise

    def close(self) -> None:
        if self._process != os.getpid():  # The connections are the parent's.
            return
        self.pipeline.close()
        self.closed = True
        for node in list(self._by_address.values()):
            node.close()

    def _find(self, wanted: Callable[[Node], bool]) -> Node | None:
        """Searches in random order, so that the clients of a failed node spread out."""
        nodes = list(self._by_address.values())
        _random.shuffle(nodes)
        return next(filter(wanted, nodes), None)


class Attempts:
    """One call's tries: where to go next, how long to wait, and when to give up."""

    def __init__(self, nodes: Nodes, timeout: float | None = None) -> None:
        self.nodes = nodes
        self._started_at = monotonic()
        self.deadline = self._started_at + min(timeout or nodes.config.timeout, TIMEOUT_MAX)
        self.unanswered = False
        """A call that is not idempotent was sent, and may have acted or may still."""
        self._failed_nodes: list[Node] = []
        self.outlasts_crashes = False
        """The call is small and acts once, and its caller must learn its outcome."""
        self._sent_on: tuple[Session, ...] = ()
        self._failures = 0
        self._slow_failures = 0
        # Once a node has said that it is cut off: that node, and those that may be fresher.
        self._stale_node: Node | None = None
        self._candidates: list[Node] = []
        # Those that refused a fresh snapshot may have an old one, least likely if they said that
        # they lack a replica.
        self._refusers: tuple[tuple[Node, bool], ...] = ()

    def send(self, method: str, request: Message, reply: type[M]) -> M:
        """Makes a unary call, again and elsewhere while nodes are unavailable and time is left."""
        return self.ask(method, request, reply)[1]

    def ask(self, method: str, request: Message, reply: type[M]) -> tuple[Node, M]:
        """As `send`, with the node that answered."""
        refusal = ""
        while True:
            self.require_harmless()
            node = self.next("")
            sent = False
            try:
                session = node.session()
                session.await_greeting(self.deadline, self.patience())
                sent = True
                self.sent_on(session)
                return node, session.call(method, request, reply, self.deadline, self.patience())
            except Error as error:
                if sent and (isinstance(error, NodeLost) or self.nodes.closed):
                    self.unanswered |= not is_idempotent(method)
                if not (isinstance(error, Unavailable) and self.failed(node)):
                    if refusal and isinstance(error, NodeLost):
                        # This node may be dead, while a live one has said what is wrong.
                        raise NodeLost(f"{refusal}. After that, {error}") from None
                    raise
                if not isinstance(error, NodeLost):
                    refusal = f"{node.address} answered: {error}"

    def sent_on(self, session: Session) -> None:
        if session not in self._sent_on:
            self._sent_on += (session,)

    def require_harmless(self) -> None:
        """One node that dies under a call is bad luck. After two, the call may be the cause."""
        if self.outlasts_crashes or self._slow_failures < 2:
            return
        ended = {
            each.address
            for each in self._sent_on
            if isinstance(each.end, NodeLost) and not each.draining
        }
        if len(ended) > 1:
            raise Unavailable(
                f"two nodes stopped while they served this call ({', '.join(sorted(ended))}),"
                " so it was sent to no other; see their logs before you try again"
            )

    def postponed(self) -> bool:
        """Has the same node tried again after a pause; returns whether there is time for that."""
        self._failures += 2
        return self.deadline - monotonic() > _RESERVE

    def next(self, hint: str) -> Node:
        if self._failures > 1:  # The first change of node is immediate.
            backoff(self._failures)
        self._started_at = monotonic()
        if self._stale_node is None:
            return self.nodes.choose(hint, self._failed_nodes)
        left = [node for node in self._candidates if not node.is_out_of_reach()]
        self._candidates = left[1:] + left[:1]
        if left:
            return left[0]
        self._refusers = tuple(each for each in self._refusers if not each[0].is_out_of_reach())
        return self._refusers[0][0] if self._refusers else self._stale_node

    def wants_fresh(self) -> bool:
        """Whether a node besides the one just chosen might have a fresh snapshot."""
        if self._stale_node is None:
            return len(self.nodes) > 1 or not self.nodes.config.pinned
        return bool(self._candidates)

    def found_none_fresh(self) -> bool:
        """Whether every node that might have had a fresh snapshot has said that it is cut off."""
        return self._stale_node is not None and not self._candidates

    def has_other_refusers(self) -> bool:
        """Whether another node could be asked for an old snapshot, after the one just chosen."""
        return not self._candidates and len(self._refusers) > 1

    def cut_off(self, node: Node, unreached: Iterable[str], lacks_replica: bool = False) -> None:
        """Notes that the node is cut off from the replicas with these addresses."""
        node.shunned_until = monotonic() + _SHUN_TIME
        refusers = [each for each in self._refusers if each[0] is not node]
        if not self.found_none_fresh():
            refusers.append((node, lacks_replica))
        self._refusers = tuple(sorted(refusers, key=lambda each: each[1]))
        if self._stale_node is None:
            self._stale_node = node
            self._candidates = self.nodes.candidates(unreached)
            for candidate in self._candidates:  # So that those out of reach fall silent together.
                candidate.session()
        self._candidates = [each for each in self._candidates if each is not node]

    def patience(self) -> float:
        """The silence after which to leave a node. It grows when all nodes seem to be slow."""
        if self._slow_failures < 2 or self._candidates:
            return SILENT_AFTER
        return SILENT_AFTER * 2.0 ** min(self._slow_failures, 5)

    def attempt_deadline(self) -> float:
        """The deadline of an attempt that could be repeated.

        The first two leave time for other nodes, since a broken link spoils both of its ends.
        """
        if not self.may_move():
            return self.deadline
        early = self.share(1 / 2 if self._failures else 1 / 4)
        return early if self.deadline - early > _RESERVE else self.deadline

    def may_move(self) -> bool:
        """Whether an attempt may be given up early for another node's sake."""
        others = self._stale_node is None and len(self.nodes) > len(self._failed_nodes) + 1
        return others and self._failures < 2

    def share(self, fraction: float) -> float:
        """The moment at which this share of the remaining time is over."""
        now = monotonic()
        return now + (self.deadline - now) * fraction

    def was_slow(self) -> bool:
        """Whether the latest attempt took long."""
        return monotonic() - self._started_at > SLOW

    def failed(self, node: Node) -> bool:
        """Notes a failed attempt, and returns whether there is time for another."""
        now = monotonic()
        self._failures += 1
        self._failed_nodes = [*(each for each in self._failed_nodes if each is not node), node]
        if self.was_slow():
            # One that still commits is only busy, and the others would pass its work on to it.
            if now - node.committed_at > SLOW:
                node.shunned_until = now + _SHUN_TIME
            self._slow_failures += 1
        return self.deadline - now > _RESERVE
