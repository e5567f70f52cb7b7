"""One transaction's requests, and the search for a commit whose reply was lost."""

import threading
from functools import partial

from branchgraph._errors import (
    CutOff,
    Error,
    NodeLost,
    NotFound,
    OutcomeUnknown,
    Unavailable,
    from_problem,
)
from branchgraph._nodes import Attempts, Node, Nodes
from branchgraph._session import Session
from branchgraph.v1.transactions_pb2 import (
    Begin,
    Commit,
    Committed,
    Edit,
    Entities,
    Get,
    Reply,
    Request,
    Resolve,
)

_PIECE_BYTES = 2 << 20
_SMALL_EDITS = 1000
# More tries would only add to the load of a cluster that refuses because it is overloaded.
_REFUSALS_MAX = 3


class Route:
    """What a client remembers about one branch, whichever Branch object it is used through."""

    def __init__(self, nodes: Nodes, branch: int, generation: int, hint: str) -> None:
        self.nodes = nodes
        self.branch = branch
        self.generation = generation
        self.hint = hint
        self.own_last = 0
        # This client has deleted the branch, which a node may take a moment longer to hear.
        self.deleted = False
        self._lock = threading.Lock()

    def committed(self, stamp: int) -> None:
        with self._lock:
            self.own_last = max(self.own_last, stamp)


class Conversation:
    """Sends one request at a time.

    Until its first reply has reached the user, a transaction is only a list of edits and can start
    afresh on any node. After that it is tied to its node, which holds its snapshot.
    """

    def __init__(self, route: Route, begin: Begin, rerunnable: bool) -> None:
        """`rerunnable` says that the caller runs it all again if the node is lost."""
        self.snapshot = 0
        self.snapshot_age = 0.0
        self._session: Session | None = None
        self._route = route
        self._begin = begin
        begin.pages_props = True
        self._rerunnable = rerunnable
        self._node: Node | None = None
        self._id = 0
        self._anchor: str | None = None
        self._observed = False
        self._sent: Request | None = None
        self._failure: Error | None = None

    def __del__(self) -> None:
        # A forgotten transaction would otherwise hold what it read for as long as the client lives.
        self.leave()

    def exchange(self, edits: list[Edit], operation: Request) -> Reply:
        """Sends edits and then an operation. After an error, the transaction is over."""
        if self._failure is not None:
            raise self._failure
        if edits and self._anchor is None:
            self._anchor = _owner(edits[0])
        try:
            reply = self._persist(edits, operation)
        except BaseException as error:
            self._failure = error if isinstance(error, Error) else self._interrupted()
            self.leave()
            raise
        self._observed = True
        self.snapshot = reply.snapshot or self.snapshot
        self.snapshot_age = max(self.snapshot_age, reply.snapshot_age_millis / 1000)
        if reply.entities.props_cursor and not operation.get.props_cursor:
            self._fetch_props(reply.entities, operation)
        return reply

    def _fetch_props(self, entities: Entities, read: Request) -> None:
        """Completes the last entity, which has more props than a reply can hold."""
        entity = entities.found[-1].entity
        props = {prop.name: prop for prop in entity.props}
        page = entities
        while page.props_cursor:
            request = Request(get=Get(ids=[entity.id], props_cursor=page.props_cursor))
            if read.HasField("edits_seen"):
                request.edits_seen = read.edits_seen
            page = self.exchange([], request).entities
            props.update((prop.name, prop) for prop in page.found[0].entity.props)
            entity.kept |= page.found[0].entity.kept
        del entity.props[:]
        present = (prop for _, prop in sorted(props.items()) if prop.value.WhichOneof("kind"))
        entity.props.extend(present)

    def commit(self, edits: list[Edit]) -> int:
        reader = self._observed and self._anchor is None and not edits
        if reader and not self._begin.strong and self._failure is None:
            self.leave()  # A weak reader has nothing to validate.
            return self.snapshot
        committed = self.exchange(edits, Request(commit=Commit(resumable=True))).committed
        while committed.unfinished:  # The node is still at work on a large delete.
            committed = self.exchange([], Request(commit=Commit(resumable=True))).committed
        stamp = committed.stamp
        if self._anchor is not None:
            self._route.committed(stamp)
        return stamp

    def ended(self) -> None:
        """Notes that the node has ended the transaction."""
        self._session = None

    def leave(self) -> None:
        """Tells the node to drop the transaction, without waiting."""
        session, self._session = self._session, None
        if session is not None:
            session.roll_back(self._id)

    def _persist(self, edits: list[Edit], operation: Request) -> Reply:
        if self._route.deleted:
            raise NotFound("the branch has been deleted")
        attempts = Attempts(self._route.nodes)
        refusals = 0
        while True:
            first = not self._observed
            node = attempts.next(self._route.hint) if first or self._node is None else self._node
            self._node = node
            try:
                return self._attempt(node, edits, operation, attempts)
            except Unavailable as error:
                self.leave()
                if isinstance(error, CutOff):
                    attempts.cut_off(node, error.unreached)
                    if first:
                        continue
                refusals += not isinstance(error, NodeLost)
                if not attempts.failed(node) or not first or refusals == _REFUSALS_MAX:
                    raise

    def _attempt(
        self, node: Node, edits: list[Edit], operation: Request, attempts: Attempts
    ) -> Reply:
        session = self._session or node.session()
        session.await_greeting(attempts.deadline, attempts.may_move())
        *ahead, last = _pieces(edits, operation)
        small = not self._observed and not ahead and len(edits) < _SMALL_EDITS
        deadline = attempts.attempt_deadline() if small else attempts.deadline
        if self._session is None:
            self._session, self._id = session, next(self._route.nodes.sequence)
            self._begin.own_last = self._route.own_last
            self._begin.fresh_only = attempts.wants_fresh()
            (ahead[0] if ahead else last).begin.CopyFrom(self._begin)
        movable = (self._rerunnable or not self._observed) and attempts.may_move()
        for piece in ahead:
            self._checked(self._ask(session, piece, attempts.deadline, movable))
        if not last.HasField("commit"):
            return self._checked(self._ask(session, last, deadline, movable))
        last.commit.id.client = self._route.nodes.client_id
        last.commit.id.sequence = next(self._route.nodes.sequence)
        self.ended()
        if self._anchor is None:
            return self._checked(self._ask(session, last, deadline, movable))
        return self._commit(node, session, last, min(deadline, attempts.share(3 / 4)), attempts)

    def _commit(
        self, node: Node, session: Session, request: Request, deadline: float, attempts: Attempts
    ) -> Reply:
        """Sends a commit, once. Without a clear answer, asks the cluster what became of it."""
        self._sent = request
        cause: Error = NodeLost.at(node.address, "nothing was committed")
        try:
            reply = self._ask(session, request, deadline, attempts.may_move())
        except Error:
            pass
        else:
            if reply.committed.unfinished:
                self._session, self._sent = session, None
            if not reply.HasField("problem"):
                return reply
            problem = from_problem(reply.problem)
            if type(problem) is Error:
                cause = problem
            elif not isinstance(problem, OutcomeUnknown):
                raise problem
        attempts.failed(node)
        stamp = _resolve(self._route, self._question(request), attempts)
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
        ask = partial(_resolve, self._route, self._question(self._sent))
        return OutcomeUnknown("the commit was interrupted; call resolve() to learn its fate", ask)

    def _ask(self, session: Session, request: Request, deadline: float, movable: bool) -> Reply:
        request.transaction = self._id
        reply = session.ask(request, deadline, movable)
        if reply.better_node:
            self._route.hint = reply.better_node
        return reply

    def _checked(self, reply: Reply) -> Reply:
        if not reply.HasField("problem"):
            return reply
        self.ended()
        problem = from_problem(reply.problem)
        # Whatever the node was unsure of, none of the user's edits were at stake.
        raise Unavailable(str(problem)) if isinstance(problem, OutcomeUnknown) else problem


def _resolve(route: Route, question: Resolve, attempts: Attempts | None = None) -> int | None:
    """The commit's stamp, or None if it never will commit."""
    committing = attempts is not None
    attempts = attempts or Attempts(route.nodes)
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
            partial(_resolve, route, question),
        ) from None


def _ask_fate(session: Session, question: Resolve, attempts: Attempts) -> int:
    deadline = attempts.attempt_deadline()
    session.await_greeting(deadline, movable=True)
    reply = session.ask(Request(resolve=question), deadline, movable=True)
    if not reply.HasField("committed"):
        raise from_problem(reply.problem)
    return reply.committed.stamp


def _pieces(edits: list[Edit], operation: Request) -> list[Request]:
    """The requests for some edits and an operation. Large edits go ahead in pieces."""
    pieces = [Request()]
    size = 0
    for edit in edits:
        if size >= _PIECE_BYTES:
            pieces.append(Request())
            size = 0
        pieces[-1].edits.append(edit)
        size += edit.ByteSize()
    pieces[-1].MergeFrom(operation)
    return pieces


def _owner(edit: Edit) -> str:
    """The entity that an edit changes."""
    kind = edit.WhichOneof("kind") or ""
    change = getattr(edit, kind)
    if isinstance(change, str):
        return change
    return str(change.source if kind in ("link", "unlink") else change.id)
