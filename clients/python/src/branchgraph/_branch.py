"""Branches, as users see them."""

import io
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import datetime, timedelta, timezone
from time import monotonic
from typing import TYPE_CHECKING, Any, Literal, Protocol, TypeVar, overload

from branchgraph import _bulk, _changes, _compare, _files, _labels, _log, _query, _rules, _values
from branchgraph._compare import Digest, EntityChange, LinkChange, MergeResult, Revision
from branchgraph._conversation import Conversation, Route
from branchgraph._errors import (
    Conflict,
    Contended,
    CutOff,
    Expired,
    InvalidArgument,
    NodeLost,
    OutcomeUnknown,
    Stalled,
    Unavailable,
)
from branchgraph._inherited import InheritedFrames
from branchgraph._labels import Labels
from branchgraph._log import Commit
from branchgraph._nodes import Nodes, backoff
from branchgraph._query import Parameters, Result
from branchgraph._rules import Rule, Violation
from branchgraph._store import SnapshotKeys
from branchgraph._transaction import Transaction
from branchgraph._values import text
from branchgraph.v1 import branches_pb2 as pb
from branchgraph.v1.cluster_pb2 import Accepted
from branchgraph.v1.commits_pb2 import CommitInfo, LogRequest
from branchgraph.v1.compare_pb2 import Snapshot
from branchgraph.v1.frames_pb2 import Frame
from branchgraph.v1.merge_pb2 import CommitRange, MergeRequest
from branchgraph.v1.rules_pb2 import ChangeRuleRequest, RuleList, Violations
from branchgraph.v1.settings_pb2 import SetRetentionRequest
from branchgraph.v1.transactions_pb2 import Begin, Request

if TYPE_CHECKING:
    from branchgraph._zarr import ZarrStore

T = TypeVar("T")
Isolation = Literal["strong", "weak"]
Prefer = Literal["source", "target"] | None
When = int | str | datetime
"""A stamp, a tag's name, or a time: a datetime, or ISO 8601 text with a zone."""

_SOURCES_READ_SINGLY = 1000
_RETRIES_MAX = 1000
_STALLS_MAX = 20
_LOST_NODES_MAX = 3
_EXPIRIES_MAX = 3
_IMMEDIATE_RETRIES = 4  # The node queues retries fairly, so the first gain nothing by waiting.


class _Owner(Protocol):
    """What a branch needs of its database."""

    _inherited: InheritedFrames
    _known_props: set[tuple[str, bool]]

    def branch(self, name: str) -> "Branch": ...

    def branches(self) -> "list[Branch]": ...

    def _branch(self, info: pb.BranchInfo) -> "Branch": ...

    def _pickled(self, keys: Iterable[tuple[int, int]]) -> tuple[Any, ...]: ...


class Branch:
    """A branch of the graph. May be shared between threads, and passed to worker processes.

    Once the branch is deleted, calls raise NotFound, whatever has taken its name.
    """

    def __init__(self, database: _Owner, info: pb.BranchInfo, route: Route) -> None:
        self.name: str = info.name
        self.parent: str | None = info.parent or None
        """The name of the branch that this one was forked from."""
        self.forked_at: int | None = info.forked_at or None
        """The parent's stamp that this branch began with."""
        self.mirror: bool = info.mirror
        self.owner: str | None = info.owner or None
        """The user who forked it, if one is known."""
        self._info = info
        self._ref = info.ref
        self._database = database
        self._route = route
        self._nodes = route.nodes

    def __reduce__(self) -> tuple[Any, ...]:
        # Not the whole database: each task would carry the stamps of all the sender's branches.
        connect, arguments = self._database._pickled([(self._info.id, self._info.generation)])
        return _unpickle, (connect, arguments, self._info.SerializeToString())

    def __repr__(self) -> str:
        return f"Branch({self.name!r})"

    def transaction(
        self,
        isolation: Isolation = "strong",
        *,
        at: When | None = None,
        after: int | None = None,
        message: str | None = None,
    ) -> Transaction:
        """Begins a transaction. Nothing is sent before its first read or its commit.

        A strong one is serializable, and may raise Conflict. A weak one reads a recent snapshot
        and never conflicts. `at` reads the past, and cannot write. `after` demands a snapshot that
        holds that stamp, such as another client's commit. `message` is for the log.
        """
        if at is None and after is None and message is None and isolation in ("strong", "weak"):
            begin = self._route.plain_begins[isolation]
        else:
            begin = self._begin(isolation, message)
            begin.steady = True
            begin.at = self._stamp(at)
            begin.after = 0 if after is None else _values.whole("after", after, 0)
        return self._transaction(begin, rerunnable=False)

    def run(
        self,
        work: Callable[[Transaction], T],
        isolation: Isolation = "strong",
        *,
        message: str | None = None,
    ) -> T:
        """Runs a function in a transaction, commits, and returns the function's result.

        After a conflict, an expiry, or the loss of the node before the commit, the function runs
        again, so it should have no other effects. One that has itself committed never runs again.
        """

        def committing(transaction: Transaction) -> T:
            with transaction:
                references = sys.getrefcount(transaction)
                result = work(transaction)
                if sys.getrefcount(transaction) > references:  # As by a query's Result.
                    transaction._conversation.note_kept()
                return result

        begin = self._begin(isolation, message)
        begin.stamp_on_demand = begin.strong
        return self._retrying(begin, committing)

    def query(
        self,
        text: str,
        params: Parameters | None = None,
        *,
        at: When | None = None,
        isolation: Isolation = "strong",
        timeout: float | None = None,
        message: str | None = None,
    ) -> Result:
        """Runs a Cypher query as one transaction, and again after a conflict, as `run` does.

        One that writes has committed when this returns. The rows of any other are fetched as they
        are consumed. `timeout`, in seconds, replaces the client's for each page of the result.
        """
        return self._query(_query.request(text, params), at, isolation, timeout, message)

    def _query(
        self,
        request: Request,
        at: When | None,
        isolation: Isolation,
        timeout: float | None,
        message: str | None = None,
    ) -> Result:
        begin = self._begin(isolation, message)
        begin.at = self._stamp(at)
        timeout = None if timeout is None else _values.seconds("timeout", timeout)

        def attempt(transaction: Transaction) -> Result:
            # A reader at a steady stamp meets no conflict. A writer that has met one must move on.
            begin.steady = begin.retries == 0
            return _query.alone(transaction, request, timeout)

        def warn() -> Result:
            return self._query(_query.warnings_of(request), read_at, isolation, timeout)

        result = self._retrying(begin, attempt, timeout)
        read_at = (result._transaction._conversation.snapshot if result._transaction else 0) or None
        result._warn = warn
        return result

    def _retrying(
        self, begin: Begin, attempt: Callable[[Transaction], T], timeout: float | None = None
    ) -> T:
        lost_nodes, expiries, queuings = itertools.count(1), itertools.count(1), itertools.count(1)
        stalls = itertools.count(1)
        while True:
            transaction = self._transaction(begin, rerunnable=True)
            try:
                return attempt(transaction)
            except (Conflict, Contended, Expired, NodeLost) as error:
                if isinstance(error, Conflict):
                    begin.retries += 1
                    # Confirmed with the first read, the stamp cannot be the cause again.
                    begin.stamp_on_demand &= not transaction._conversation.wants_snapshot
                    spent = begin.retries > _RETRIES_MAX
                elif isinstance(error, Contended):
                    spent = next(queuings) > _RETRIES_MAX
                elif isinstance(error, Expired):  # As when a sweep has outrun it.
                    spent = next(expiries) > _EXPIRIES_MAX
                else:
                    begin.after_cut |= isinstance(error, CutOff)
                    # A node that died is worth another run; a cluster that used up the time is not.
                    waited = monotonic() - transaction._conversation.called_at
                    late = waited > (timeout or self._nodes.config.timeout) / 2
                    if isinstance(error, Stalled):
                        spent = late or next(stalls) > _STALLS_MAX
                    else:
                        spent = late or next(lost_nodes) > _LOST_NODES_MAX
                # The error may be another transaction's, after the function has committed this one.
                if spent or transaction._may_have_committed():
                    raise
            if begin.retries > _IMMEDIATE_RETRIES:
                backoff(begin.retries - _IMMEDIATE_RETRIES - 1)

    def write_frame(
        self, frame: Any, *, type: str | None = None, message: str | None = None
    ) -> int | None:
        """Sets each row's props, as `Transaction.set_frame` does, in as many commits as it takes.

        With `type`, the entities that are missing are created with it, and kept.

        Returns the highest of their stamps, or None if there are no rows. After an error, some of
        the rows may have been written; writing them again is harmless.

        OutcomeUnknown means that some rows may still be written. Once its `resolve` has answered,
        none will: it gives the highest stamp if all rows were written, and otherwise None.
        """
        from branchgraph import _frames

        def holding(piece: tuple[Frame, int]) -> Transaction:
            transaction = self.transaction("weak", message=message)
            if type is not None:
                ids = piece[0].ids[:]
                found = {id for stored in self._stored(ids, []) for id in stored.ids}
                for id in ids:
                    if id not in found:
                        transaction.put(id, type, kept=True)
            transaction._set_pieces([piece])
            return transaction

        if type is not None:
            _values.text("the type", type)
        return _bulk.commit_all(map(holding, _frames.pieces(frame, self._stored)))

    def write_links(self, frame: Any, *, message: str | None = None) -> int | None:
        """Adds a link for each row of a DataFrame with the columns of `Transaction.links_frame`.

        A link of the same `key` is replaced. Rows without one are new links, also if they are
        written again. It commits, returns and fails as `write_frame` does.
        """
        from branchgraph import _frames

        def holding(edits: list[bytes], source: str) -> Transaction:
            transaction = self.transaction("weak", message=message)
            transaction._add_links(edits, source)
            return transaction

        def stored(sources: set[str], props: list[str]) -> _frames.Rows:
            with self.transaction(at=self._snapshot(None).stamp) as reader:
                if len(sources) > _SOURCES_READ_SINGLY:
                    return reader._link_rows(None, props)
                links = [link for source in sources for link in reader.links_from(source)]
                return _frames.rows_of_links(links, props)

        return _bulk.commit_all(itertools.starmap(holding, _frames.link_pieces(frame, stored)))

    @overload
    def open(
        self, id: str, mode: Literal["rb"] = "rb", *, at: When | None = None
    ) -> io.BufferedReader: ...

    @overload
    def open(
        self, id: str, mode: Literal["wb"], *, message: str | None = None
    ) -> _files.FileWriter: ...

    def open(
        self, id: str, mode: str = "rb", *, at: When | None = None, message: str | None = None
    ) -> io.BufferedReader | _files.FileWriter:
        """Opens an entity's content as a binary file of any size.

        With "rb" it is seekable, and of one snapshot. With "wb" it appears, or replaces the old
        one, in one commit at the clean end of its `with`. The entity is then kept.
        """
        if mode == "rb":
            return _files.reader(self, text("an id", id), self._snapshot(at).stamp)
        elif mode != "wb":
            raise _values.refusal("the mode", mode, "'rb' or 'wb'")
        elif at is not None or self.mirror:
            raise InvalidArgument("the past and mirrors are read-only; fork, and write to the fork")
        return _files.FileWriter(self, text("an id", id), _message(message))

    def store(self, id: str, *, at: When | None = None) -> "ZarrStore":
        """A read-only Zarr 3 store of one snapshot. `Transaction.store` gives one to write to."""
        from branchgraph._zarr import ZarrStore

        return ZarrStore(SnapshotKeys.at(self, text("an id", id), at), read_only=True)

    def _stored(self, ids: list[str], props: list[str]) -> list[Frame]:
        """Each row is at least as new as this call. They need not be of one moment."""
        begin = self._begin("strong", None)
        begin.skips_queues = True  # Or it would wait for the transaction that it serves.

        def attempt(transaction: Transaction) -> list[Frame]:
            # A steady stamp meets no conflict, but needs shards that hold none of the rows.
            begin.steady = begin.retries > 0
            try:
                return transaction._stored(ids, props)
            finally:
                transaction.rollback()

        return self._retrying(begin, attempt)

    def fork(
        self,
        name: str,
        at: When | None = None,
        *,
        ttl: float | timedelta | None = None,
        labels: Labels | None = None,
    ) -> "Branch":
        """Forks a branch, by default with every commit acknowledged so far.

        With `ttl`, in seconds, the fork is deleted that long after it was made.
        """
        return self.fork_many({text("a branch's name", name): labels}, at, ttl=ttl)[0]

    def fork_many(
        self,
        names: Iterable[str] | Mapping[str, Labels | None],
        at: When | None = None,
        *,
        ttl: float | timedelta | None = None,
    ) -> list["Branch"]:
        """Makes all the forks at one stamp, or none. A dict gives each name its labels."""
        request = pb.ForkRequest(
            parent=self._route.branch,
            parent_generation=self._route.generation,
            names=_values.texts("the names", names),
            at=self._stamp(at),
            ttl_millis=_values.ttl_millis(ttl),
            labels=_labels.of_forks(names),
        )
        method = "Branches/ForkWithLabels" if request.labels else "Branches/Fork"
        forks = _changes.make(self._nodes, method, request, pb.BranchList)
        return [self._database._branch(info) for info in forks.branches]

    @property
    def labels(self) -> dict[str, str]:
        """Its labels as they are now. Each look is a call: `Database.labels` gives many."""
        reply = self._nodes.call("Branches/GetLabels", pb.BranchName(name=self._ref), pb.LabelSet)
        return dict(sorted(reply.labels.items()))

    def set_labels(self, /, **labels: str | None) -> None:
        """For its owner or an admin. None removes a label, and those that are not named stay."""
        request = _labels.change(self._ref, labels)
        _changes.make(self._nodes, "Branches/SetLabels", request, pb.BranchInfo)

    def prepare(self, *, incoming: bool = False, outgoing: bool = False) -> list[str]:
        """Waits until what the newest forks inherit is in memory, also for such traversals.

        Returns the reasons for which some of it is not. Forks then read that from the shards.
        """
        request = pb.PrepareRequest(name=self._ref, incoming=incoming, outgoing=outgoing)
        while (state := self._nodes.call("Branches/Prepare", request, pb.PrepareState)).under_way:
            pass
        return list(state.problems)

    def set_ttl(self, ttl: float | timedelta | None) -> None:
        """Has the branch deleted this many seconds from now, or never."""
        request = pb.AlterBranchRequest(name=self._ref, ttl_millis=_values.ttl_millis(ttl))
        _changes.make(self._nodes, "Branches/AlterBranch", request, pb.BranchInfo)

    def set_retention(self, retention: _values.Span | None) -> None:
        """For admins: keeps this branch's past for longer. None returns to the cluster's time."""
        millis = 0 if retention is None else _values.span_millis("retention", retention)
        request = SetRetentionRequest(branch=self._ref, millis=millis)
        _changes.make(self._nodes, "Settings/SetRetention", request, Accepted)

    def protect(self, writers: Iterable[str]) -> None:
        """Lets only these users write the branch. An empty list lifts the protection."""
        users = pb.AlterBranchRequest.Writers(users=_values.texts("the writers", writers))
        request = pb.AlterBranchRequest(name=self._ref, writers=users)
        _changes.make(self._nodes, "Branches/AlterBranch", request, pb.BranchInfo)

    def create_rule(
        self,
        name: str,
        *,
        acyclic: str | None = None,
        unique: tuple[str, str] | None = None,
        query: str | None = None,
    ) -> None:
        """For admins: refuses merges and picks into this branch that add a violation.

        That is a cycle of links of the type `acyclic`, two entities of a type with one value of a
        prop, or a row of the query. Other commits are not checked.
        """
        rule = _rules.encode(Rule(name, acyclic, unique, query))
        request = ChangeRuleRequest(branch=self._ref, create=rule)
        _changes.make(self._nodes, "BranchRules/ChangeRule", request, Accepted)

    def drop_rule(self, name: str) -> None:
        request = ChangeRuleRequest(branch=self._ref, drop=text("a rule's name", name))
        _changes.make(self._nodes, "BranchRules/ChangeRule", request, Accepted)

    def rules(self) -> list[Rule]:
        listing = self._nodes.call("BranchRules/ListRules", pb.BranchName(name=self._ref), RuleList)
        return [_rules.decode(rule) for rule in listing.rules]

    def check_rules(self, *, timeout: float = 600) -> list[Violation]:
        """What breaks the rules now, up to 100 for each. It may read all of the branch."""
        branch, timeout = pb.BranchName(name=self._ref), _values.seconds("timeout", timeout)
        found = self._nodes.call("BranchRules/CheckRules", branch, Violations, timeout)
        return [Violation(each.rule, each.id or None, each.example) for each in found.violations]

    def tag(self, name: str, at: When | None = None) -> int:
        """Keeps a state readable under a name, beyond retention, and returns its stamp."""
        request = self._tag(name)
        request.stamp = self._stamp(at)
        return _changes.make(self._nodes, "Branches/CreateTag", request, pb.Tag).stamp

    def delete_tag(self, name: str) -> None:
        _changes.make(self._nodes, "Branches/DeleteTag", self._tag(name), pb.Tag)

    def tags(self) -> dict[str, int]:
        """The stamps of this branch's tags, by name."""
        listing = self._nodes.call("Branches/ListTags", pb.BranchName(name=self._ref), pb.TagList)
        return {tag.name: tag.stamp for tag in listing.tags}

    def stamp_of(self, when: When) -> int:
        """The stamp for a tag or a time. A datetime without a zone is local time."""
        if isinstance(when, datetime):
            when = _iso_time(when)
        if not isinstance(when, str):
            return _values.whole("the stamp", when, 1)
        request = pb.FindStampRequest(branch=self._ref, when=text("a tag or time", when))
        return self._nodes.call("Branches/FindStamp", request, pb.Tag).stamp

    def digest(self, at: When | None = None) -> Digest:
        """A hash of the visible state, equal for equal graphs on any cluster."""
        return _compare.digest(self._nodes, self._snapshot(at))

    def diff(
        self,
        other: "Branch | str",
        *,
        at: When | None = None,
        other_at: When | None = None,
        from_base: bool = False,
        types: Iterable[str] | None = None,
        props: Iterable[str] | None = None,
    ) -> Iterator[EntityChange | LinkChange]:
        """What differs, with this branch as `before` and the other as `after`.

        With `from_base`, only the other's changes since their merge base, which is then `before`.
        `types` limits it to entities of those types, their links, and links of those types.
        `props` limits it to those props, of entities that both sides have.
        """
        only = _compare.selection(types, props)
        after = self._other(other)._snapshot(other_at)
        return self._keeping_open(
            _compare.diff(self._nodes, self._snapshot(at), after, only, from_base)
        )

    def merge_into(
        self,
        target: "Branch | str",
        *,
        at: When | None = None,
        prefer: Prefer = None,
        dry_run: bool = False,
        from_fork_point: bool = False,
        allow_unrelated: bool = False,
        types: Iterable[str] | None = None,
        props: Iterable[str] | None = None,
        message: str | None = None,
    ) -> MergeResult:
        """Merges this branch's changes into another, in one commit.

        Raises MergeConflict, and changes nothing, if there are conflicts and no side is preferred.
        `at` merges the branch as it was then, and a later merge brings the rest.
        `from_fork_point` is for a merge that was refused because its base is no longer stored.
        `allow_unrelated` takes an empty base if the two have no common history.
        `types` and `props` limit it as they do a diff; a later merge still brings the rest.
        """
        request = MergeRequest(
            source=None if at is None else f"{self._ref}@{self.stamp_of(at)}",
            dry_run=bool(dry_run),
            from_fork_point=bool(from_fork_point),
            allow_unrelated=bool(allow_unrelated),
            only=_compare.selection(types, props),
        )
        return self._merge(self._other(target), request, prefer, message)[0]

    def revert(
        self,
        stamp: When,
        *,
        until: When | None = None,
        prefer: Prefer = None,
        dry_run: bool = False,
        all: bool = False,
        message: str | None = None,
    ) -> MergeResult:
        """Undoes a commit, or all from that one up to `until`, by a new one. Later changes stay.

        Raises MergeConflict as a merge does. To prefer "source" is to undo in any case.
        The range of an import that has other commits in it raises InvalidArgument, unless `all`.
        """
        request = MergeRequest(revert=self._range(stamp, until), dry_run=bool(dry_run))
        request.revert_all = bool(all)
        return self._merge(self, request, prefer, message)[0]

    def reset(self, to: When, *, dry_run: bool = False, message: str | None = None) -> MergeResult:
        """Makes one commit, after which the branch is exactly as it was then."""
        request = MergeRequest(reset_to=self.stamp_of(to), dry_run=bool(dry_run))
        return self._merge(self, request, None, message)[0]

    def cherry_pick(
        self,
        stamp: When,
        into: "Branch | str",
        *,
        until: When | None = None,
        prefer: Prefer = None,
        dry_run: bool = False,
        message: str | None = None,
    ) -> MergeResult:
        """Applies a commit, or all from that one up to `until`, to another branch, as one commit.

        Raises MergeConflict as a merge does. A later merge still brings the other commits.
        """
        request = MergeRequest(pick=self._range(stamp, until), dry_run=bool(dry_run))
        return self._merge(self._other(into), request, prefer, message)[0]

    def rebase(
        self, at: When | None = None, *, prefer: Prefer = None, message: str | None = None
    ) -> "Branch":
        """Moves the branch's own changes onto its parent as that is now, or at one of its stamps.

        Returns a new branch, which has taken this one's name and tags. This one is deleted.
        Raises MergeConflict as a merge does. To prefer "source" is to keep its own changes.
        """
        parent = self if at is None or self.parent is None else self._other(self.parent)
        _, ref = self._merge(self, MergeRequest(rebase_at=parent._stamp(at)), prefer, message)
        try:
            rebased = self._database.branch(ref)
        except Unavailable as error:  # That would say that nothing has changed.
            advice = f"'{self.name}' was rebased; look its name up again. Cause: {error}"
            raise OutcomeUnknown(advice) from None
        rebased._route.committed(self._route.own_last)
        return rebased

    def log(
        self,
        *,
        since: When | None = None,
        until: When | None = None,
        author: str | None = None,
        id: str | None = None,
        limit: int | None = None,
    ) -> Iterator[Commit]:
        """The branch's own commits after `since` and up to `until`, newest first.

        `id` leaves those that wrote this entity or its outgoing links. The log reaches back as far
        as retention, and an earlier `since` raises Expired.
        """
        request = LogRequest(
            branch=self._ref,
            since=self._stamp(since),
            until=self._stamp(until),
            author=None if author is None else text("the author", author),
            id=None if id is None else text("an id", id),
        )
        most = None if limit is None else _values.whole("limit", limit, 0)
        return self._commits().newest_first(request, most)

    def changes(self, stamp: When) -> Iterator[EntityChange | LinkChange]:
        """What one commit changed, as `diff` gives it."""
        return self._commits().changes(self.stamp_of(stamp))

    def watch(self, after: When | None = None) -> Iterator[Commit]:
        """Each commit after that stamp, by default after now: once, oldest first, and without end.

        It waits out any outage. It raises Expired once it has fallen behind retention, and NotFound
        once the branch is gone.
        """
        return self._commits().follow(self._stamp(after) or self._snapshot(None).stamp)

    def history(self, id: str) -> Iterator[Revision]:
        """The stored changes to an entity's type, props and content, newest first."""
        return self._keeping_open(_compare.history(self._nodes, self._ref, text("an id", id)))

    def _commits(self) -> _log.Log:
        return _log.Log(self._nodes, self._ref, self._changes_of)

    def _changes_of(self, commit: CommitInfo) -> Iterator[EntityChange | LinkChange]:
        return self._keeping_open(_log.changes_of(self._nodes, self._ref, commit))

    def _range(self, first: When, last: When | None) -> CommitRange:
        stamp = self.stamp_of(first)
        return CommitRange(first=stamp, last=self._stamp(last) or stamp)

    def _merge(
        self, into: "Branch", request: MergeRequest, prefer: Prefer, message: str | None
    ) -> tuple[MergeResult, str]:
        request.source = request.source or self._ref
        request.target, request.message = into._ref, _message(message)
        result, rebased = _compare.merge(self._nodes, request, prefer)
        into._route.committed(result.stamp or 0)
        return result, rebased

    def _keeping_open(self, items: Iterator[T]) -> Iterator[T]:
        """Refers to the database, which closes once nothing does."""
        yield from items

    def _transaction(self, begin: Begin, rerunnable: bool) -> Transaction:
        conversation = Conversation(self._route, begin, rerunnable)
        return Transaction(conversation, self._database._inherited, self)

    def _has_prop(self, name: str, links: bool, caller: Transaction | None = None) -> bool:
        """A scan in the caller's transaction invites conflicts, so it is the last resort.

        It alone sees the caller's snapshot and edits, so no name is refused without it.
        """
        known = self._database._known_props
        if (name, links) not in known and (
            self.run(lambda tx: tx._finds_prop(name, links), "weak")
            or (caller is not None and caller._finds_prop(name, links))
        ):
            known.add((name, links))
        return (name, links) in known

    def _begin(self, isolation: Isolation, message: str | None) -> Begin:
        if isolation not in ("strong", "weak"):
            raise _values.refusal("the isolation", isolation, "'strong' or 'weak'")
        route = self._route
        return Begin(
            branch=route.branch,
            generation=route.generation,
            strong=isolation == "strong",
            message=_message(message),
        )

    def _stamp(self, when: When | None) -> int:
        return 0 if when is None else self.stamp_of(when)

    def _snapshot(self, at: When | None) -> Snapshot:
        return _compare.snapshot(self._nodes, self._ref, self._stamp(at))

    def _tag(self, name: str) -> pb.Tag:
        return pb.Tag(branch=self._ref, name=text("a tag's name", name))

    def _other(self, branch: "Branch | str") -> "Branch":
        if isinstance(branch, Branch):
            return branch._on(self._nodes)
        return self._database.branch(branch)

    def _on(self, nodes: Nodes) -> "Branch":
        """Refuses another cluster's nodes, where its ref would name one of their own branches."""
        if nodes is not self._nodes and nodes.cluster_id != self._nodes.cluster_id:
            raise InvalidArgument(
                f"the branch {self.name!r} is on another cluster; sync it, and use its mirror"
            )
        return self


def _message(given: str | None) -> str:
    return "" if given is None else text("the message", given)


def _iso_time(when: datetime) -> str:
    try:
        # A plain one: pandas' Timestamp does not take a time without a zone for local time.
        plain = datetime.combine(when.date(), when.timetz())
        return plain.astimezone(timezone.utc).isoformat()
    except (ValueError, OverflowError):
        raise _values.refusal("the time", when, "a valid date and time") from None


def _unpickle(connect: Callable[..., _Owner], arguments: tuple[Any, ...], info: bytes) -> Branch:
    return connect(*arguments)._branch(pb.BranchInfo.FromString(info))
