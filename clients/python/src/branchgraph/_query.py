"""Cypher queries, and the fetching of their results."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import TYPE_CHECKING, Any, TypeVar, cast

from branchgraph import _changes, _data, _values
from branchgraph._errors import InvalidArgument, Unavailable
from branchgraph._result import NEEDS_NEWER_NODES, Scan
from branchgraph._result import Result as Result
from branchgraph._spool import Page
from branchgraph.v1.cluster_pb2 import Accepted
from branchgraph.v1.query_pb2 import PropScan, Query, QueryPage
from branchgraph.v1.transactions_pb2 import Request

if TYPE_CHECKING:
    from branchgraph._branch import Branch, Isolation, When
    from branchgraph._transaction import Transaction

Parameters = Mapping[str, Any]
"""Each value is None, a Value, or a list or dict of those. NumPy's numbers and arrays work too."""

R = TypeVar("R", bound=Result)

_BRANCHES_AT_ONCE = 16
_NO_MEMORY = "other requests fill this node's memory"


class _Cursor:
    """The pages of one query in one transaction. Making it runs the query."""

    def __init__(self, transaction: "Transaction", first: Request, timeout: float | None) -> None:
        self._transaction = transaction
        self._timeout = None if timeout is None else _values.seconds("timeout", timeout)
        self._alone = first.last
        self._cursor = 0
        self._closed = False
        self._stamps: Sequence[int] = ()
        self.names: list[str] = []
        self.first = self._ask(first)
        self._ahead = deque([self.first])

    def fetch(self) -> Page | None:
        if self._ahead:
            return (), self._ahead.popleft()
        if self._closed:
            raise InvalidArgument("the result has been closed")
        return ((), self._next()) if self._cursor else None

    def await_rows(self) -> None:
        """Long work gives empty pages meanwhile."""
        while self._cursor and not (self._ahead[-1].batches or self._ahead[-1].values):
            self._ahead[-1] = self._next()

    def stamps(self) -> dict[str, int]:
        transaction = self._transaction
        if self.names:
            return dict(zip(self.names, self._stamps, strict=False))
        return {transaction._branch.name: transaction.stamp or transaction.snapshot}

    def fetch_all(self) -> None:
        while self._cursor:
            self._ahead.append(self._next())

    def close(self) -> None:
        cursor, self._cursor = self._cursor, 0
        self._closed |= cursor != 0
        if cursor and self._alone:
            self._transaction.rollback()
        elif cursor:
            with suppress(InvalidArgument):  # The transaction is over, and the result with it.
                self._transaction._ask(Request(query=Query(cursor=cursor, close=True)))

    def _next(self) -> QueryPage:
        return self._ask(Request(query=Query(cursor=self._cursor), last=self._alone))

    def _ask(self, request: Request) -> QueryPage:
        page = self._transaction._ask(request, self._timeout).query
        wrote = page.edits or self._transaction._edit_count
        self._cursor = page.cursor
        if self._alone and not page.cursor and not wrote:
            self._transaction._conversation.ended()
        query = request.query
        if not page.knows_tables and (query.across or query.warnings_of or query.HasField("scan")):
            raise InvalidArgument(NEEDS_NEWER_NODES)
        self._stamps = page.stamps[:]
        if page.HasField("problem"):
            raise InvalidArgument(page.problem.message)
        if page.HasField("index_change"):
            nodes = self._transaction._conversation.nodes
            _changes.make(nodes, "Indexes/ChangeIndex", page.index_change, Accepted, self._timeout)
        return page


def request(text: str, params: Parameters | None) -> Request:
    made = Request(query=Query(text=_values.text("the query", text), sends_index_changes=True))
    made.query.columnar = True
    if params is not None and not isinstance(params, Mapping):
        raise _values.refusal("params", params, "a dict")
    for name, value in (params or {}).items():
        made.query.parameter_names.append(_values.text("a parameter's name", name))
        _data.encode(name, value, made.query.parameters)
    return made


def warnings_of(query: Request) -> Request:
    """Asks for the names that a query or scan reads in vain."""
    made = Request(query=Query(warnings_of=query.query.text or "scan", columnar=True))
    if query.query.HasField("scan"):
        made.query.scan.CopyFrom(query.query.scan)
    return made


def within(transaction: "Transaction", query: Request, timeout: float | None) -> Result:
    cursor = _Cursor(transaction, query, timeout)
    result = Result(cursor.first.columns, cursor, transaction)

    def warn() -> Result:
        # Only the transaction sees its edits, but a pass over the branch invites conflicts there.
        if transaction._edit_count and transaction._state == "open":
            return within(transaction, warnings_of(query), timeout)
        at = transaction.stamp or transaction.snapshot
        return transaction._branch._query(warnings_of(query), at, "strong", timeout)

    result._warn = warn
    return result


def alone(transaction: "Transaction", query: Request, timeout: float | None) -> Result:
    """Runs the query as all of the transaction."""
    query.last = True
    try:
        cursor = _Cursor(transaction, query, timeout)
        if not cursor.first.edits:
            cursor.await_rows()
            return Result(cursor.first.columns, cursor, transaction)
        cursor.fetch_all()
    except BaseException:
        transaction.rollback()
        raise
    transaction.commit()
    return Result(cursor.first.columns, cursor, transaction)


class _Across:
    """The pages of one query on many branches. It begins on a few of them ahead of its reader."""

    def __init__(
        self,
        branches: Sequence["Branch"],
        run: Callable[["Branch"], Result],
        finish: Callable[[], None] = lambda: None,
    ) -> None:
        if not branches:
            raise InvalidArgument("give at least one branch")
        self._run = run
        self._finish = finish
        self._read: dict[str, Transaction | None] = {}
        self._left = deque(branches)
        self._at_once = _BRANCHES_AT_ONCE
        self._begun: deque[tuple[str, Result]] = deque()
        self._closed = False
        self._begin_more()
        self.columns = ["branch", *self._begun[0][1].columns]

    def fetch(self) -> Page | None:
        if self._closed:
            raise InvalidArgument("the result has been closed")
        while self._begun:
            name, result = self._begun[0]
            page = result._fetch()
            if page is not None:
                return (name,), page[1]
            self._read[name] = result._transaction
            self._begun.popleft()
            if not self._begun:
                self._begin_more()
        self._finish()
        return None

    def stamps(self) -> dict[str, int]:
        return {name: each.snapshot for name, each in self._read.items() if each}

    def close(self) -> None:
        self._closed = bool(self._begun)
        for _, result in self._begun:
            result.close()

    def _begin_more(self) -> None:
        while self._left and not self._begun:
            batch = list(islice(self._left, self._at_once))
            with ThreadPoolExecutor(len(batch), "branchgraph-query") as pool:
                runs = deque(pool.submit(self._run, branch) for branch in batch)
            try:
                while runs:
                    result = runs.popleft().result()
                    self._begun.append((self._left.popleft().name, result))
            except Unavailable as error:
                if len(batch) == 1 or _NO_MEMORY not in str(error):
                    raise
                # The other requests may be this query's own.
                self._at_once = max(1, len(batch) // 4)
            finally:
                for run in runs:
                    if run.exception() is None:
                        run.result().close()


def across(branches: Sequence["Branch"], run: Callable[["Branch"], Result]) -> Result:
    source = _Across(branches, run)
    return Result(source.columns, source, None)


@dataclass(frozen=True)
class Many:
    """Some branches, and how to read them."""

    branches: Sequence["Branch"]
    at: "When | None"
    isolation: "Isolation"
    timeout: float | None

    def each(self, query: Request) -> Result:
        return self._warning(across(self.branches, partial(self._on, query)), query)

    def together(self, query: Request) -> Result:
        return self._warning(self._together(query), query)

    def scan(self, type: str | None, props: list[str] | None, inherited: bool) -> Scan:
        wanted = PropScan(type=type, only_props=props is not None, props=props, own=not inherited)
        query = Request(query=Query(scan=wanted))
        source = _Across(self.branches, partial(self._on, query), self._require_unchanged)
        return self._warning(Scan(props, source), query)

    def _on(self, query: Request, branch: "Branch") -> Result:
        return branch._query(query, self.at, self.isolation, self.timeout)

    def _together(self, query: Request) -> Result:
        if not self.branches:
            raise InvalidArgument("give at least one branch")
        joint = Request(query=query.query)
        for branch in self.branches:
            route = branch._route
            joint.query.across.add(
                branch=route.branch,
                generation=route.generation,
                at=branch._stamp(self.at),
                own_last=route.own_last,
            )
        result = self.branches[0]._query(joint, None, self.isolation, self.timeout)
        cast(_Cursor, result._source).names = [branch.name for branch in self.branches]
        result._transaction = None
        return result

    def _warning(self, result: R, query: Request) -> R:
        result._warn = lambda: self._together(warnings_of(query))
        return result

    def _require_unchanged(self) -> None:
        """Those that were read first may have gone since.

        A query across them ends with that check, and unlike a listing it gets by in a cut.
        """
        nothing = request("RETURN 1 LIMIT 0", None)
        for branch in self.branches:
            route = branch._route
            nothing.query.across.add(branch=route.branch, generation=route.generation)
        list(self._on(nothing, self.branches[0]))
