"""One transaction's requests, and the search for a commit whose reply was lost."""

import threading
from collections.abc import Callable
from copy import copy
from functools import partial
from time import monotonic
from typing import NamedTuple, TypeVar

from branchgraph._errors import (
    Conflict,
    CutOff,
    Error,
    InvalidArgument,
    NodeLost,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    Stalled,
    Unavailable,
    from_problem,
)
from branchgraph._nodes import Attempts, Node, Nodes
from branchgraph._session import SILENT_AFTER, STAYS, Session, Waiter, millis_for_node
from branchgraph.v1.transactions_pb2 import (
    Begin,
    Commit,
    Committed,
    Entities,
    Get,
    Reply,
    Request,
    Resolve,
)

T = TypeVar("T")

_PIECE_BYTES = 2 << 20
_SMALL_BYTES = 256 << 10
_SMALL_EDITS = 1000
# More tries would only add to the load of a cluster that refuses because it is overloaded.
_REFUSALS_MAX = 3
_BURST_TIME = 0.002
_YOUNG = 0.1  # A run that has taken longer would lose more by starting again than by a stall.
_INTERRUPTED_MAX = 1024
_COMMIT_SHARE = 3 / 4  # Of the time. The rest is for asking what became of it.
_COMMIT = Request(commit=Commit())


class Route:
    """What a client remembers about one branch, whichever Branch object it is used through."""

    def __init__(self, nodes: Nodes, branch: int, generation: int) -> None:
        self.nodes = nodes
        self.branch = branch
        self.generation = generation
        self.hint = ""
        self.own_last = 0
        self.plain_begins = {
            name: Begin(branch=branch, generation=generation, strong=name == "strong", steady=True)
            for name in ("strong", "weak")
        }
        """By isolation, for the transactions that have no options."""
        self._interrupted: dict[int, bool] = {}
        self._burst: _Burst | None = None
        self._lane = 0
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[object, ...]:
        return Route, (self.nodes, self.branch, self.generation)

    def committed(self, stamp: int) -> None:
        with self._lock:
            if stamp > self.own_last:
                self.own_last = stamp

    def note_interruption(self, first_read: Request) -> None:
        """A later read of that weak transaction has met a cut. Its repetition will begin alike."""
        if len(self._interrupted) >= _INTERRUPTED_MAX:
            self._interrupted.clear()
        self._interrupted[_likeness(first_read)] = True

    def take_interruption(self, first_read: Request) -> bool:
        """True once for each interruption."""
        return bool(self._interrupted) and self._interrupted.pop(_likeness(first_read), False)

    def identify(self, commit: Commit, now: int) -> None:
        commit.own_last, commit.id_is_new = self.own_last, True
        id = commit.id
        id.client, id.sequence, id.sent = self.nodes.client_id, next(self.nodes.sequence), now

    def burst(self, begin: Begin) -> "_Burst | None":
        """For a commit that begins now. None if it would have to wait for a connection."""
        burst = self._burst
        if burst is not None and burst.is_current(begin, self.own_last):
            return burst
        attempts = Attempts(self.nodes)
        node = attempts.next(self.hint)
        session = node.session_on(self.lane_at(node))
        if not session.greeted:
            return None
        session.await_greeting(attempts.deadline, attempts.patience())
        self._burst = burst = _Burst(self, begin, attempts, node, session)
        return burst

    def lane_at(self, node: Node) -> int:
        """The node's lane that leads the branch, or 0 for any."""
        return self._lane if node.address == self.hint else 0

    def learn(self, reply: Reply, address: str) -> None:
        if reply.better_node:
            self.hint, self._lane = reply.better_node, 0
        elif reply.better_lane:
            self.hint, self._lane = address, reply.better_lane


class _Burst:
    """What the small, blind commits that begin within a moment on one branch have in common.

    Choosing a node and its deadlines costs more than the rest of such a commit, so it is done once.
    """

    def __init__(
        self, route: Route, begin: Begin, attempts: Attempts, node: Node, session: Session
    ) -> None:
        self._begin = begin
        self._attempts, self._node, self._session = attempts, node, session
        self._ends_at = monotonic() + _BURST_TIME
        self._deadline = min(attempts.attempt_deadline(), attempts.share(_COMMIT_SHARE))
        self._patience = attempts.patience()
        self._may_move = attempts.may_move()
        common = Request(begin=begin, snapshot_unseen=True)
        common.timeout_millis = millis_for_node(self._deadline)
        self._sent = session.cluster_now
        route.identify(common.commit, self._sent)
        self._own_last = common.begin.own_last = common.commit.own_last
        common.begin.fresh_only = attempts.wants_fresh()
        self._common = common.SerializeToString()

    def is_current(self, begin: Begin, own_last: int) -> bool:
        """Any answer ends it, since a later commit must be stamped above what that has told."""
        session = self._session
        return (
            own_last == self._own_last
            and (begin is self._begin or begin == self._begin)
            and session.cluster_now == self._sent
            and session.end is None
            and monotonic() < self._ends_at
        )

    def request(self, number: int) -> Request:
        request = Request.FromString(self._common)
        request.transaction = request.commit.id.sequence = number
        return request

    def send(self, request: Request, edits: list[bytes]) -> "_Attempt":
        session = self._session
        waiter = session.send(request, False, b"".join(edits))
        waiter.leaves_if_stalled = self._may_move
        return _Attempt(
            self._attempts, self._node, session, request, waiter, self._deadline, self._patience
        )


class _Attempt(NamedTuple):
    """A request that has been sent."""

    attempts: Attempts
    node: Node
    session: Session
    request: Request
    waiter: Waiter
    deadline: float
    patience: float


class Conversation:
    """Sends one request at a time.

    Until its first reply has reached the user, a transaction is only a list of edits and can start
    afresh on any node. After that it is tied to its node, which holds its snapshot.

    An interrupt, as by Ctrl-C, may come between any two steps. So all that changes the state runs
    in `_whole`, and a call that has not come to its end there fails the transaction.
    """

    def __init__(self, route: Route, begin: Begin, rerunnable: bool) -> None:
        """`rerunnable` says that the caller runs it all again if the node is lost.

        `begin` is not changed, so transactions may share it.
        """
        self.snapshot = 0
        self.snapshot_age = 0.0
        self.snapshot_seen = False
        """The user may rely on those two, so the snapshot must not drop back."""
        self.unsent: list[bytes] = []
        """Edits, each encoded as a request that has nothing else. Joined, they are one request."""
        self.first_edited: str | None = None
        """The id of the entity that the first edit changes."""
        self.stamp: int | None = None
        self.called_at = monotonic()
        """When the last call began."""
        self._began_at = self.called_at
        self.wants_snapshot = False
        """The program has asked for a stamp that might trail, or still can after the end."""
        self.is_bulk = False
        """Its work would hold up the lane that leads the branch, and may take long."""
        self.nodes = route.nodes
        self.pipeline = route.nodes.pipeline
        self._session: Session | None = None
        self._route = route
        self._begin = begin
        self._rerunnable = rerunnable
        self._node: Node | None = None
        self._id = 0
        self._anchor: str | None = None
        self._observed = False
        self._first_read = _COMMIT
        self._repeats = False
        self._snapshot_may_trail = False
        self._read_set = b""
        self._sent: Request | None = None
        self._begun: _Attempt | None = None
        self._in_call = False
        self._failure: Error | None = None

    def read(self, operation: Request, timeout: float | None = None) -> Reply:
        """Sends the unsent edits and then an operation. After an error, the transaction is over."""
        return self._whole(partial(self._exchange, operation, Attempts(self._route.nodes, timeout)))

    def can_advance_snapshot(self) -> bool:
        """Whether the node would move the snapshot past earlier commits, if asked for it."""
        return self._snapshot_may_trail and self._session is not None

    def _only_reads(self) -> bool:
        return self._anchor is None and not self.unsent

    def note_kept(self) -> None:
        """A writer is kept for its commit's stamp, which is not worth a call to every shard."""
        self.wants_snapshot |= self._snapshot_may_trail and self._only_reads()

    def confirm_readers_stamp(self) -> None:
        """For its commit's result. After the end, a conflict could not make `run` try again."""
        if self.stamp is None and self._only_reads() and self.can_advance_snapshot():
            self.wants_snapshot = True
            self.read(Request(get=Get()))

    def confirm_before_async_commit(self) -> None:
        """Raises a conflict where `run` sees it. Any other error is the commit's to report."""
        try:
            if self._rerunnable:
                self.confirm_readers_stamp()
        except Conflict:
            raise
        except Error:
            return

    def confirmed_snapshot(self) -> int:
        """The snapshot's stamp. One that may trail is first confirmed by another transaction."""
        if self._snapshot_may_trail:
            if not self._read_set:
                raise InvalidArgument(
                    "not all shards have confirmed the snapshot's stamp; ask for tx.snapshot while"
                    " the transaction is open"
                )
            begin = Begin(strong=True, resumes=self._read_set)
            begin.branch, begin.generation = self._route.branch, self._route.generation
            resumed = Conversation(self._route, begin, rerunnable=False)
            self._observe(resumed.read(Request(get=Get(), last=True)))
            resumed.ended()
        return self.snapshot

    def shown(self, stamp: int) -> int:
        """What a program is told of the commit's stamp, which without edits is the snapshot's."""
        return self.confirmed_snapshot() if self._anchor is None and self.snapshot else stamp

    def commit_showing_stamp(self) -> int:
        self.confirm_readers_stamp()
        return self.shown(self.commit())

    def start_commit(self, edit_bytes: int) -> None:
        """Sends the commit now, if that takes no waiting. All else is left to `commit`."""
        small = 0 < len(self.unsent) < _SMALL_EDITS and edit_bytes < _SMALL_BYTES
        # A run changes its `begin` from one try to the next, so a burst cannot go by that.
        blind = not (self._observed or self.is_bulk or self._rerunnable)
        try:
            self._whole(self._join_burst if small and blind else self._start_commit)
        except Error:
            return

    def commits_by(self, late_at: float) -> bool:
        """Waits until then at most, and says whether `commit` would now return at once."""
        if self._begun is None:
            return False
        waiter = self._begun.waiter
        if waiter.reply is None:
            waiter.wait(max(0, late_at - monotonic()))
        return waiter.reply is not None and waiter.reply.committed.stamp != 0

    def commit(self) -> int:
        """Calling it again gives the same outcome."""
        return self._whole(self._commit) if self.stamp is None else self.stamp

    def _whole(self, call: Callable[[], T]) -> T:
        if self._in_call:
            self._fail(None)
        if self._failure is not None:
            raise self._failure
        self.called_at = monotonic()
        self._in_call = True
        try:
            self._route.nodes.require_own_process()
            result = call()
        except BaseException as error:
            self._fail(error)
            raise
        self._in_call = False
        return result

    def _exchange(self, operation: Request, attempts: Attempts | None = None) -> Reply:
        self._note_anchor()
        edits, self.unsent = self.unsent, []
        begun, self._begun = self._begun, None
        reply = self._persist(edits, operation, begun, attempts or Attempts(self._route.nodes))
        self._observe(reply)
        if reply.HasField("query") and reply.query.edits and self._anchor is None:
            self._anchor = reply.query.anchor
        if (
            reply.HasField("entities")
            and reply.entities.props_cursor
            and not operation.get.props_cursor
        ):
            self._fetch_props(reply.entities, operation)
        return reply

    def _observe(self, reply: Reply) -> None:
        self._observed = True
        if snapshot := reply.snapshot:
            self._read_set = reply.read_set
            self.snapshot, self._snapshot_may_trail = snapshot, reply.snapshot_may_trail
        if age := reply.snapshot_age_millis:
            self.snapshot_age = max(self.snapshot_age, age / 1000)

    def _fail(self, error: BaseException | None) -> None:
        if self._failure is None:
            self._failure = error if isinstance(error, Error) else self._interrupted()
        self.leave()

    def _note_anchor(self) -> None:
        if self.unsent and self._anchor is None:
            self._anchor = self.first_edited

    def _fetch_props(self, entities: Entities, read: Request) -> None:
        """Completes the last entity, which has more props than a reply can hold."""
        entity = entities.found[-1].entity
        props = {prop.name: prop for prop in entity.props}
        page = entities
        while page.props_cursor:
            request = Request(get=Get(ids=[entity.id], props_cursor=page.props_cursor))
            if read.HasField("edits_seen"):
                request.edits_seen = read.edits_seen
            page = self._exchange(request).entities
            props.update((prop.name, prop) for prop in page.found[0].entity.props)
            entity.kept |= page.found[0].entity.kept
        del entity.props[:]
        present = (prop for _, prop in sorted(props.items()) if prop.value.WhichOneof("kind"))
        entity.props.extend(present)

    def _join_burst(self) -> None:
        try:
            burst = self._route.burst(self._begin)
        except Unavailable:  # The connection has just ended, so nothing was sent.
            return
        if burst is not None:
            self._note_anchor()
            self._id = next(self._route.nodes.sequence)
            self._sent = burst.request(self._id)
            self._begun = burst.send(self._sent, self.unsent)
            self._node = self._begun.node

    def _start_commit(self) -> None:
        if self.unsent and _are_small(self.unsent):
            self._note_anchor()
            attempts = Attempts(self._route.nodes)
            try:
                node = self._choose(attempts)
                if (session := self._session_at(node)).greeted:
                    self._begun = self._start(node, session, self.unsent, _COMMIT, attempts, False)
            except Unavailable:  # The connection has just ended, so nothing was sent.
                return

    def _commit(self) -> int:
        if begun := self._begun:
            if (reply := begun.waiter.reply) and (stamp := reply.committed.stamp):
                self.unsent, self._begun = [], None
                begun.node.committed_at = self.called_at
                begun.node.retries.served()
                self._observe(self._noted(reply, begun.session))
                return self._committed_at(stamp)
            # A burst shares them, and this commit's failures are its own.
            self._begun = begun._replace(attempts=copy(begun.attempts))
        if self._observed and self._only_reads() and not self._begin.strong:
            self.leave()  # A weak reader has nothing to validate.
            self.stamp = self.snapshot
            return self.stamp
        attempts = self._begun.attempts if self._begun else Attempts(self._route.nodes)
        committed = self._exchange(_COMMIT, attempts).committed
        while committed.unfinished:
            if not committed.late:  # Only a large delete that has got further earns a new timeout.
                attempts = Attempts(self._route.nodes)
            committed = self._exchange(_COMMIT, attempts).committed
        return self._committed_at(committed.stamp)

    def _committed_at(self, stamp: int) -> int:
        if self._anchor is not None:
            self._route.committed(stamp)
        self.stamp = stamp
        return stamp

    def is_strong(self) -> bool:
        return self._begin.strong

    def ended(self) -> None:
        """Notes that the node has ended the transaction."""
        if self._session is not None:
            self._session.forget(self._id)
            self._session = None

    def _open_on(self, session: Session) -> None:
        session.keep_open(self._id, self)
        self._session = session

    def leave(self) -> None:
        """Tells the node to drop the transaction, without waiting."""
        if self._session is not None:
            # Others may be waiting for what a strong one has read.
            self._session.roll_back(self._id, urgent=self._begin.strong)
            self._session = None

    def _persist(
        self, edits: list[bytes], operation: Request, begun: _Attempt | None, attempts: Attempts
    ) -> Reply:
        refusals = 0
        while True:
            node = begun.node if begun else self._choose(attempts)
            attempt, begun = begun, None
            try:
                reply = self._finish(
                    attempt or self._start(node, self._session_at(node), edits, operation, attempts)
                )
            except Unavailable as error:
                self.leave()
                first = not self._observed
                if isinstance(error, CutOff):
                    attempts.cut_off(node, error.unreached, error.lacks_replica)
                    if first:
                        continue
                    if not self._rerunnable:
                        self._route.note_interruption(self._first_read)
                overloaded = isinstance(error, Overloaded)
                # Only this attempt's share of the time ran out, and the queue has paced the retry.
                queued = overloaded and attempts.was_slow()
                refusals += not (queued or isinstance(error, NodeLost))
                # Any other node would have to ask the leader, and so deepen its overload.
                stays = overloaded and node.address == self._route.hint
                in_time = attempts.postponed() if stays else attempts.failed(node)
                if not (in_time and first and refusals < _REFUSALS_MAX) or (
                    overloaded and not queued and not node.retries.try_retry()
                ):
                    raise
                attempts.require_harmless()
            else:
                node.retries.served()
                return reply

    def _choose(self, attempts: Attempts) -> Node:
        if not self._observed or self._node is None:
            self._node = attempts.next(self._route.hint)
        return self._node

    def _session_at(self, node: Node) -> Session:
        return self._session or node.session_on(0 if self.is_bulk else self._route.lane_at(node))

    def _start(
        self,
        node: Node,
        session: Session,
        edits: list[bytes],
        operation: Request,
        attempts: Attempts,
        blocking: bool = True,
    ) -> _Attempt:
        """Sends everything. It waits only for a new connection, and for edits that go ahead."""
        session.await_greeting(attempts.deadline, attempts.patience())
        attempts.sent_on(session)
        *ahead, last = _pieces(edits, operation)
        small = not (self._observed or self.is_bulk or ahead or last.HasField("query")) and (
            len(edits) < _SMALL_EDITS and last.ByteSize() < _SMALL_BYTES
        )
        deadline = attempts.attempt_deadline() if small else attempts.deadline
        if self._session is None:
            self._id = next(self._route.nodes.sequence)
            if ahead or operation is not _COMMIT:
                self._open_on(session)
            begin = (ahead[0] if ahead else last).begin
            begin.CopyFrom(self._begin)
            begin.own_last, begin.fresh_only = self._route.own_last, attempts.wants_fresh()
            if operation is not _COMMIT and not begin.strong:
                self._first_read = operation
                self._repeats |= self._route.take_interruption(operation)
            begin.after_cut |= self._repeats or attempts.found_none_fresh()
            begin.has_other_nodes = attempts.has_other_refusers()
        patience = attempts.patience() if self._rerunnable or not self._observed else STAYS
        for piece in ahead:
            piece.transaction = self._id
            self._checked(self._noted(session.ask(piece, attempts.deadline, patience), session))
        last.transaction = self._id
        last.snapshot_unseen = not self.snapshot_seen
        if operation is _COMMIT:
            self._route.identify(last.commit, session.cluster_now)
            if self.wants_snapshot:
                last.commit.shows_snapshot = True
            self.ended()
            if self._anchor is not None:
                self._sent = last
                deadline = min(deadline, attempts.share(_COMMIT_SHARE))
                patience = attempts.patience()
        last.timeout_millis = millis_for_node(deadline)
        waiter = session.send(last, blocking)
        young = self._rerunnable and self.called_at - self._began_at < _YOUNG
        brief = small or (young and not (self.is_bulk or ahead or last.HasField("query")))
        waiter.leaves_if_stalled = brief and attempts.may_move()
        # Having all the time, it would wait that out at a node which can do nothing for it.
        waiter.leaves_if_cut_off = (
            not (small or self._observed or operation is _COMMIT)
            and self._begin.strong
            and attempts.may_move()
        )
        return _Attempt(attempts, node, session, last, waiter, deadline, patience)

    def _finish(self, attempt: _Attempt) -> Reply:
        if attempt.request is self._sent:
            return self._finish_commit(attempt)
        return self._checked(self._receive(attempt))

    def _finish_commit(self, attempt: _Attempt) -> Reply:
        """A commit is sent once. Without a clear answer, asks the cluster what became of it."""
        cause: Error
        try:
            reply = self._receive(attempt)
        except InvalidArgument as refusal:
            cause = refusal
        except Error as lost:
            kind = Stalled if isinstance(lost, Stalled) else NodeLost
            cause = kind(f"nothing was committed; {lost}")
        else:
            if reply.committed.unfinished:
                self._open_on(attempt.session)
                self._sent = None
            if not reply.HasField("problem"):
                attempt.node.committed_at = monotonic()
                return reply
            cause = from_problem(reply.problem)
            if isinstance(cause, OutcomeUnknown):
                cause = NodeLost(f"nothing was committed; {NodeLost.slow(attempt.node.address)}")
            elif type(cause) is not Error:
                raise cause
        attempt.attempts.failed(attempt.node)
        stamp = _resolve(self._route, self._question(attempt.request), attempt.attempts)
        if stamp is None:
            raise cause
        return Reply(committed=Committed(stamp=stamp))

    def _question(self, commit: Request) -> Resolve:
        branch, generation = self._route.branch, self._route.generation
        return Resolve(
            branch=branch, generation=generation, id=commit.commit.id, anchor=self._anchor
        )

    def _interrupted(self) -> Error:
        """What later calls raise once one was interrupted, as by Ctrl-C."""
        if self._sent is None:
            return Unavailable("the transaction was interrupted; begin another")
        ask = partial(_resolve_later, self._route, self._question(self._sent))
        return OutcomeUnknown("the commit was interrupted; call resolve() to learn its fate", ask)

    def _receive(self, attempt: _Attempt) -> Reply:
        reply = attempt.session.receive(attempt.waiter, attempt.deadline, attempt.patience)
        return self._noted(reply, attempt.session)

    def _noted(self, reply: Reply, session: Session) -> Reply:
        self._route.learn(reply, session.address)
        return reply

    def _checked(self, reply: Reply) -> Reply:
        if not reply.HasField("problem"):
            return reply
        self.ended()
        problem = from_problem(reply.problem)
        # Whatever the node was unsure of, none of the user's edits were at stake.
        raise Unavailable(str(problem)) if isinstance(problem, OutcomeUnknown) else problem


def _likeness(read: Request) -> int:
    return hash((*read.get.ids[:1], read.links.id, read.traverse.start, read.query.text))


def _resolve_later(route: Route, question: Resolve) -> int | None:
    with route.nodes.even_if_closed() as nodes:
        return _resolve(route, question, Attempts(nodes), committing=False)


def _resolve(
    route: Route, question: Resolve, attempts: Attempts, committing: bool = True
) -> int | None:
    """The commit's stamp, or None if it never will commit."""
    try:
        while True:
            node = attempts.next(route.hint)
            try:
                stamp = _ask_fate(node.session(), question, attempts)
            except (Unavailable, OutcomeUnknown):
                if not attempts.failed(node):
                    raise
            else:
                route.committed(stamp)
                return stamp or None
    except Error as cause:
        # From a commit, NotFound would say that nothing was committed.
        if isinstance(cause, NotFound) and not committing:
            raise
        raise OutcomeUnknown(
            f"the commit's outcome is unknown; call resolve() to ask again. Cause: {cause}",
            partial(_resolve_later, route, question),
        ) from None


def _ask_fate(session: Session, question: Resolve, attempts: Attempts) -> int:
    deadline = attempts.attempt_deadline()
    session.await_greeting(deadline, SILENT_AFTER)
    reply = session.ask(Request(resolve=question), deadline, SILENT_AFTER)
    if not reply.HasField("committed"):
        raise from_problem(reply.problem)
    return reply.committed.stamp


def _pieces(edits: list[bytes], operation: Request) -> list[Request]:
    """The requests for some edits and an operation. Large edits go ahead in pieces."""
    pieces = [Request()]
    size = 0
    for edit in edits:
        if size >= _PIECE_BYTES:
            pieces.append(Request())
            size = 0
        pieces[-1].MergeFromString(edit)
        size += len(edit)
    if operation is not _COMMIT:  # Whose fields are set as it is sent.
        pieces[-1].MergeFrom(operation)
    return pieces


def _are_small(edits: list[bytes]) -> bool:
    """Whether they are few, and none would go ahead of the last request."""
    return len(edits) == 1 or (
        len(edits) < _SMALL_EDITS and sum(map(len, edits[:-1])) < _PIECE_BYTES
    )
