"""The entry point."""

import os
import weakref
from collections.abc import Iterable
from fnmatch import fnmatchcase
from types import EllipsisType
from typing import TYPE_CHECKING, Any

from google.protobuf.message import Message

from branchgraph import _activity, _changes, _compare, _config, _labels, _query, _values
from branchgraph._activity import Activity, Quota, Usage
from branchgraph._branch import Branch, Isolation, When
from branchgraph._channel import require_unforked
from branchgraph._compare import Row
from branchgraph._conversation import Route
from branchgraph._errors import NotFound
from branchgraph._inherited import InheritedFrames
from branchgraph._labels import Labels
from branchgraph._nodes import Attempts, Nodes
from branchgraph._query import Parameters, Result
from branchgraph._session import M
from branchgraph.v1 import branches_pb2 as pb
from branchgraph.v1 import settings_pb2
from branchgraph.v1.cluster_pb2 import Accepted

if TYPE_CHECKING:
    from branchgraph._zarr import ZarrStore


def connect(
    config: str | os.PathLike[str] | None = None,
    *,
    nodes: Iterable[str] | None = None,
    token: str | None = None,
    timeout: float = 10.0,
) -> "Database":
    """Returns a client of the cluster that a client.json describes. It connects when first used.

    `config` defaults to $BRANCHGRAPH_CONFIG. With `nodes`, it uses those nodes and no others.
    `timeout`, in seconds, holds for each call.
    """
    require_unforked()
    return Database(_config.load(config, nodes, token, timeout))


class Database:
    """A client of one cluster. May be shared between threads.

    It closes by itself once it, its branches and its transactions are no longer referred to.
    Pickled, as for a worker process, it is its config, with the token, and its last stamps.
    """

    def __init__(self, config: _config.Config) -> None:
        self._nodes = Nodes(config)
        self._inherited = InheritedFrames(self._nodes)
        self._known_props: set[tuple[str, bool]] = set()
        self._routes: dict[tuple[int, int], Route] = {}
        # Also runs at exit, before the interpreter stops gRPC's threads in mid-call.
        self._finalizer = weakref.finalize(self, self._nodes.close)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._pickled(self._routes.copy())

    def __enter__(self) -> "Database":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Waits for what `commit_async` has begun, and ends all open transactions."""
        self._finalizer()

    def branch(self, name: str) -> Branch:
        """Looks a branch up. Keep the result: each look-up is a call."""
        attempts = Attempts(self._nodes)
        while True:
            node, info = attempts.ask("Branches/GetBranch", _named(name), pb.BranchInfo)
            if not (info.unconfirmed and attempts.wants_fresh()):
                return self._branch(info)
            attempts.cut_off(node, info.partners)

    def branches(self, glob: str | None = None, *, where: Labels | None = None) -> list[Branch]:
        """By name, the branches that match a name or glob and have all the labels of `where`."""
        wanted = _labels.checked(where)
        return _having(wanted, _matching(glob, self._list(bool(wanted))))

    def labels(
        self, glob: str | None = None, *, where: Labels | None = None
    ) -> dict[str, dict[str, str]]:
        """The labels of those branches, by their names."""
        found = _having(_labels.checked(where), _matching(glob, self._list(True)))
        return {branch.name: dict(sorted(branch._info.labels.items())) for branch in found}

    def _select(self, branches: str | Iterable[str | Branch], where: Labels | None) -> list[Branch]:
        """What names, globs and handles stand for, each once. Refuses a slip that finds nothing."""
        given = [branches] if isinstance(branches, str) else list(branches)
        wanted = _labels.checked(where)
        handles = all(isinstance(each, Branch) for each in given)
        listed = self._list(bool(wanted)) if wanted or not handles else []
        found: dict[str, Branch] = {}
        for each in given:
            glob = each._on(self._nodes) if isinstance(each, Branch) else _name(each)
            some = [glob] if isinstance(glob, Branch) else _matching(glob, listed)
            if not some:
                raise NotFound(f"no branch matches {each!r}")
            found.update((branch._ref, branch) for branch in some)
        if not wanted:
            return list(found.values())
        labelled = {branch._ref for branch in _having(wanted, listed)}
        if not labelled & found.keys():
            raise NotFound(f"none of the branches has the labels {wanted}")
        return [branch for ref, branch in found.items() if ref in labelled]

    def _list(self, with_labels: bool) -> list[Branch]:
        request = pb.ListBranchesRequest(with_labels=with_labels)
        branches: list[Branch] = []
        while True:
            page = self.call("Branches/ListBranches", request, pb.BranchList)
            branches += map(self._branch, page.branches)
            if not page.cursor:
                return branches
            request.cursor = page.cursor

    def delete_branch(self, name: str) -> None:
        """Deletes a branch and frees its name. Its forks are unharmed."""
        self.call("Branches/DeleteBranch", _named(name), pb.BranchInfo)

    def delete_branches(self, branches: Iterable[str | Branch]) -> None:
        """Deletes up to 20,000 branches, all or none. Those that are gone already are no error."""
        if isinstance(branches, str):
            raise _values.refusal("branches", branches, "a list of names or branches")
        names = (at._on(self._nodes)._ref if isinstance(at, Branch) else at for at in branches)
        request = pb.DeleteBranchesRequest(names=_values.texts("the branches", names))
        self.call("Branches/DeleteBranches", request, pb.DeletedBranches)

    def undelete_branch(self, name: str) -> Branch:
        """Brings back the most recently deleted branch of this name, within retention."""
        return self._branch(self.call("Branches/UndeleteBranch", _named(name), pb.BranchInfo))

    def query(
        self,
        branches: str | Iterable[str | Branch],
        text: str,
        params: Parameters | None = None,
        *,
        across: bool = False,
        where: Labels | None = None,
        at: When | None = None,
        isolation: Isolation = "strong",
        timeout: float | None = None,
    ) -> Result:
        """Runs a Cypher query that only reads on each of many branches, given as names or globs.

        The first column is `branch`. The rows of one branch come together, and from one snapshot.

        With `across`, there is no such column. Aggregates, DISTINCT, ORDER BY and LIMIT then take
        the rows of all branches together, and `branch()` names that of a row. It raises NotFound
        if a branch is deleted or rebased before the last row.
        """
        request = _query.request(text, params)
        request.query.read_only = True
        many = _query.Many(self._select(branches, where), at, isolation, timeout)
        return many.together(request) if across else many.each(request)

    def scan(
        self,
        branches: str | Iterable[str | Branch],
        type: str | None = None,
        props: Iterable[str] | None = None,
        *,
        inherited: bool = True,
        where: Labels | None = None,
        at: When | None = None,
        isolation: Isolation = "strong",
        timeout: float | None = None,
    ) -> Result:
        """The entities of many branches as one table, with the columns branch, id and the props.

        Without `props`, it has all. Without `inherited`, it has only the values that each branch
        has set itself: other cells are null, and rows with none are left out. Reading it raises
        NotFound if a branch is deleted or rebased before the last row.
        """
        names = None if props is None else list(dict.fromkeys(_values.texts("the props", props)))
        many = _query.Many(self._select(branches, where), at, isolation, timeout)
        return many.scan(None if type is None else _values.text("the type", type), names, inherited)

    def store(
        self,
        branches: str | Iterable[str | Branch],
        id: str,
        *,
        where: Labels | None = None,
        at: When | None = None,
    ) -> "ZarrStore":
        """The Zarr store of that id in many branches, read-only, with a first dimension `branch`.

        The branches come in the order of their names, each from one snapshot. Their stores must
        have the same arrays, shapes, encodings and coordinates.
        """
        from branchgraph import _ensemble
        from branchgraph._zarr import ZarrStore

        members = _ensemble.members(self._select(branches, where), _values.text("an id", id), at)
        return ZarrStore(_ensemble.EnsembleKeys(members), read_only=True)

    def rows(
        self,
        branches: str | Iterable[str | Branch],
        ids: Iterable[str],
        props: Iterable[str] = (),
        *,
        where: Labels | None = None,
    ) -> list[Row]:
        """Reads the same entities in many branches, which are given as names or globs.

        Without `props`, it reads all. The rows of one branch come from one snapshot.
        """
        if _labels.checked(where):
            branches = self._select(branches, where)
        given = [branches] if isinstance(branches, str) else branches
        names = (at._on(self._nodes)._ref if isinstance(at, Branch) else at for at in given)
        return _compare.rows(
            self._nodes,
            _values.texts("the branches", names),
            _values.texts("the ids", ids),
            _values.texts("the props", props),
        )

    def table(
        self,
        branches: str | Iterable[str | Branch],
        ids: Iterable[str],
        props: Iterable[str] = (),
        *,
        where: Labels | None = None,
        missing_ok: bool = False,
    ) -> Any:
        """`rows` as a pandas DataFrame indexed by branch and id; without pandas, as they are.

        Its columns are those of `Transaction.entities_frame`.
        """
        try:
            from branchgraph import _frames
        except ImportError:
            return self.rows(branches, ids, props, where=where)
        names = _frames.names(props)
        rows = self.rows(branches, ids, names, where=where)

        def exists(name: str) -> bool:
            if missing_ok:
                return True
            first = self.branch(rows[0].branch)
            with first.transaction("weak", at=rows[0].stamp or None) as snapshot:
                return first._has_prop(name, links=False, caller=snapshot)

        return _frames.of_rows(rows, names, exists)

    def activity(self, user: str | None = None) -> list[Activity]:
        """The open transactions and the calls under way, oldest first."""
        return _activity.find(self._nodes, "ListActivity", None, user)

    def cancel(self, id: str | None = None, *, user: str | None = None) -> list[Activity]:
        """Ends one of those, or all of a user's, and returns the 1,000 oldest that it has ended."""
        return _activity.find(self._nodes, "Cancel", id, user)

    def usage(self, since: _values.Span = "12h") -> list[Usage]:
        """What each user has used over the last so long, by processor time."""
        users = _activity.past(self._nodes, since).users
        return [Usage(u.user, u.cpu_seconds, u.reads, u.commits, u.bytes) for u in users]

    def slow(
        self,
        since: _values.Span = "12h",
        *,
        until: _values.Span | None = None,
        user: str | None = None,
        kind: str | None = None,
    ) -> list[Activity]:
        """The slowest requests between so long ago and so long ago. `kind` is an operation."""
        return _activity.activities(_activity.past(self._nodes, since, until, user, kind).slowest)

    def set_quota(
        self,
        user: str | None,
        *,
        branches: int | EllipsisType | None = ...,
        bytes: int | EllipsisType | None = ...,
    ) -> None:
        """For admins: limits a user, or with None all others. A limit of None is removed."""
        request = settings_pb2.SetQuotaRequest(user=_values.text("the user", user or ""))
        for name, limit in (("branches", branches), ("bytes", bytes)):
            if limit is None:
                setattr(request, name, -1)
            elif isinstance(limit, int) and 0 <= limit <= _values.INTEGER_MAX:
                setattr(request, name, limit)
            elif limit is not ...:
                raise _values.refusal(name, limit, "a whole number from 0, or None")
        self.call("Settings/SetQuota", request, Accepted)

    def quotas(self) -> list[Quota]:
        """For admins: the default, and each user who has a quota or a branch."""
        return _activity.quotas(self._nodes)

    def set_retention(self, retention: _values.Span) -> None:
        """For admins: changes how long the cluster keeps the past."""
        millis = _values.span_millis("retention", retention)
        self.call(
            "Settings/SetRetention", settings_pb2.SetRetentionRequest(millis=millis), Accepted
        )

    def call(
        self, method: str, request: Message, reply: type[M], timeout: float | None = None
    ) -> M:
        """Makes any unary call of the API, such as "Branches/GetBranch"; see `branchgraph.v1`.

        While the timeout lasts, it is sent again to another node if one is lost or unavailable.
        A change to the catalog is given an id and a ticket, so it acts once.
        """
        if _changes.is_change(method, request):
            return _changes.make(self._nodes, method, request, reply, timeout)
        return self._nodes.call(method, request, reply, timeout)

    def resolve(self, change: str) -> int | None:
        """As `OutcomeUnknown.resolve`, for a change to the catalog that another process began.

        The error's message names the change.
        """
        return _changes.named(self._nodes, change).resolve()

    def _pickled(self, keys: Iterable[tuple[int, int]]) -> tuple[Any, ...]:
        """As `__reduce__`, with the last stamps of these branches alone."""
        own_lasts = {key: self._route(key).own_last for key in keys}
        return _unpickle, (self._nodes.config, {key: at for key, at in own_lasts.items() if at})

    def _branch(self, info: pb.BranchInfo) -> Branch:
        route = self._route((info.id, info.generation))
        route.hint = route.hint or info.best_node
        return Branch(self, info, route)

    def _route(self, key: tuple[int, int]) -> Route:
        return self._routes.setdefault(key, Route(self._nodes, *key))


_unpickled: dict[_config.Config, Database] = {}


def _unpickle(config: _config.Config, own_lasts: dict[tuple[int, int], int]) -> Database:
    """All tasks of a worker share one client. It must not raise, which would hang a pool."""
    database = _unpickled.get(config)
    if database is None or database._nodes.closed:
        database = _unpickled[config] = Database(config)
    for key, stamp in own_lasts.items():  # Its weak reads hold what the sender had committed.
        database._route(key).committed(stamp)
    return database


def _matching(glob: str | None, branches: list[Branch]) -> list[Branch]:
    """A branch whose name looks like a glob is meant alone."""
    if glob is None:
        return branches
    _name(glob)
    found = [branch for branch in branches if branch.name == glob] or [
        branch for branch in branches if fnmatchcase(branch.name, glob)
    ]
    return sorted(found, key=lambda branch: branch.name)


def _having(labels: dict[str, str], branches: list[Branch]) -> list[Branch]:
    return [
        branch
        for branch in branches
        if all(branch._info.labels.get(name) == value for name, value in labels.items())
    ]


def _name(name: str) -> str:
    return _values.text("a branch's name", name)


def _named(name: str) -> pb.BranchName:
    return pb.BranchName(name=_name(name))
