"""Cypher queries, and their results."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, islice
from operator import length_hint
from typing import TYPE_CHECKING, Any, Protocol

from branchgraph import _changes, _data, _values
from branchgraph._errors import Error, InvalidArgument, Unavailable
from branchgraph.v1.cluster_pb2 import Accepted
from branchgraph.v1.query_pb2 import Query, QueryPage
from branchgraph.v1.transactions_pb2 import Request

if TYPE_CHECKING:
    from branchgraph._branch import Branch
    from branchgraph._transaction import Transaction

Parameters = Mapping[str, Any]
"""Each value is None, a Value, or a list or dict of those. NumPy's numbers and arrays work too."""

_Page = tuple[tuple[Any, ...], QueryPage]
"""What goes in front of each row, and the rows."""

_KEPT_BYTES_MAX = 8 << 20
_BRANCHES_AT_ONCE = 16
_NO_MEMORY = "other requests fill this node's memory"


class _Source(Protocol):
    def fetch(self) -> _Page | None:
        """The next page, or None at the end."""

    def close(self) -> None: ...


class Result:
    """The answer to a query. Iterating gives its rows as tuples, and fetches them as it goes.

    Each iteration, and `frame`, starts at the first row. A result of over 8 MiB is not kept, and
    so can be read only once. Use it from one thread at a time.
    """

    def __init__(
        self, columns: Sequence[str], source: _Source, transaction: "Transaction | None"
    ) -> None:
        self.columns: list[str] = list(columns)
        self._transaction = transaction
        self._source = source
        self._kept: list[_Page] = []
        self._fetched = 0
        self._bytes = 0
        self._failure: Error | None = None

    def __repr__(self) -> str:
        return f"Result(columns={self.columns!r})"

    def __enter__(self) -> "Result":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        for index in count():
            page = self._page(index)
            if page is None:
                return
            front, rows = page
            data = iter(list(rows.values))
            width = len(self.columns) - len(front)
            while length_hint(data):
                yield (*front, *_data.decode(data, width))

    @property
    def stamp(self) -> int | None:
        """Of its transaction's commit, or else of its snapshot. None if it read many branches."""
        transaction = self._transaction
        if transaction is None:
            return None
        return transaction.stamp or transaction.snapshot

    def frame(self) -> Any:
        """All rows as a pandas DataFrame, with the dtypes of any other frame."""
        from branchgraph import _frames

        return _frames.of_result(self.columns, list(self))

    def close(self) -> None:
        """Lets the node drop the rows that have not been fetched."""
        self._source.close()

    def _page(self, index: int) -> _Page | None:
        if index < len(self._kept):
            return self._kept[index]
        if index < self._fetched:
            raise InvalidArgument("a result of over 8 MiB can be read only once; keep its rows")
        page = self._fetch()
        if page is not None:
            self._fetched += 1
            self._bytes += page[1].ByteSize()
            self._kept.append(page)
            if self._bytes > _KEPT_BYTES_MAX:
                self._kept.clear()
        return page

    def _fetch(self) -> _Page | None:
        """After any failure it fails again, so that part of a result never passes for all of it."""
        if self._failure is not None:
            raise self._failure
        self._failure = InvalidArgument("the result was interrupted; run the query again")
        try:
            page = self._source.fetch()
        except Error as error:
            self._failure = error
            raise
        self._failure = None
        return page


class _Cursor:
    """The pages of one query in one transaction. Making it runs the query."""

    def __init__(self, transaction: "Transaction", first: Request, timeout: float | None) -> None:
        self._transaction = transaction
        self._timeout = None if timeout is None else _values.seconds("timeout", timeout)
        self._alone = first.last
        self._cursor = 0
        self._closed = False
        self.first = self._ask(first)
        self._ahead = deque([self.first])

    def fetch(self) -> _Page | None:
        if self._ahead:
            return (), self._ahead.popleft()
        if self._closed:
            raise InvalidArgument("the result has been closed")
        return ((), self._next()) if self._cursor else None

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
        if page.HasField("problem"):
            raise InvalidArgument(page.problem.message)
        if page.HasField("index_change"):
            nodes = self._transaction._conversation.nodes
            _changes.make(nodes, "Indexes/ChangeIndex", page.index_change, Accepted, self._timeout)
        return page


def request(text: str, params: Parameters | None) -> Request:
    made = Request(query=Query(text=_values.text("the query", text), sends_index_changes=True))
    if params is not None and not isinstance(params, Mapping):
        raise _values.refusal("params", params, "a dict")
    for name, value in (params or {}).items():
        made.query.parameter_names.append(_values.text("a parameter's name", name))
        _data.encode(name, value, made.query.parameters)
    return made


def within(transaction: "Transaction", query: Request, timeout: float | None) -> Result:
    cursor = _Cursor(transaction, query, timeout)
    return Result(cursor.first.columns, cursor, transaction)


def alone(transaction: "Transaction", query: Request, timeout: float | None) -> Result:
    """Runs the query as all of the transaction."""
    query.last = True
    try:
        cursor = _Cursor(transaction, query, timeout)
        if not cursor.first.edits:
            return Result(cursor.first.columns, cursor, transaction)
        cursor.fetch_all()
    except BaseException:
        transaction.rollback()
        raise
    transaction.commit()
    return Result(cursor.first.columns, cursor, transaction)


class _Across:
    """The pages of one query on many branches. It begins on a few of them ahead of its reader."""

    def __init__(self, branches: Sequence["Branch"], run: Callable[["Branch"], Result]) -> None:
        self._run = run
        self._left = deque(branches)
        self._at_once = _BRANCHES_AT_ONCE
        self._begun: deque[tuple[str, Result]] = deque()
        self._closed = False
        self._begin_more()
        self.columns = ["branch", *self._begun[0][1].columns]

    def fetch(self) -> _Page | None:
        if self._closed:
            raise InvalidArgument("the result has been closed")
        while self._begun:
            name, result = self._begun[0]
            page = result._fetch()
            if page is not None:
                return (name,), page[1]
            self._begun.popleft()
            if not self._begun:
                self._begin_more()
        return None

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
    if not branches:
        raise InvalidArgument("give at least one branch")
    source = _Across(branches, run)
    return Result(source.columns, source, None)
