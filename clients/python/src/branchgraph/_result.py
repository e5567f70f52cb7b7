"""The answers to queries and scans."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from itertools import count, repeat
from operator import length_hint
from typing import TYPE_CHECKING, Any, Protocol

from branchgraph import _cells, _data
from branchgraph._errors import Error, InvalidArgument
from branchgraph._spool import Page, Spool
from branchgraph.v1.query_pb2 import CellBatch

if TYPE_CHECKING:
    from branchgraph._arrow import Batch, Column
    from branchgraph._transaction import Transaction

_KEPT_BYTES_MAX = 8 << 20

NEEDS_NEWER_NODES = "this needs nodes of release 0.6.0 or later; finish upgrading them"


class Source(Protocol):
    def fetch(self) -> Page | None:
        """The next page, or None at the end."""

    def stamps(self) -> dict[str, int]:
        """Once all pages have been fetched."""

    def close(self) -> None: ...


class Result:
    """The answer to a query. Iterating gives its rows as tuples, and fetches them as it goes.

    pyarrow, DuckDB and polars read it as a table: see `arrow`.

    Each iteration, and `frame`, starts at the first row. The rows of a result of over 8 MiB are
    not kept, and so can be read only once. Use it from one thread at a time.
    """

    def __init__(
        self, columns: Sequence[str], source: Source, transaction: "Transaction | None"
    ) -> None:
        self._columns = list(columns)
        self._transaction = transaction
        self._source = source
        self._warn: Callable[[], Result] | None = None
        self._kept: Spool | None = Spool()
        self._keeps_all = False
        self._fetched = 0
        self._ended = False
        self._failure: Error | None = None

    def __repr__(self) -> str:
        return f"{type(self).__name__}(columns={self._columns!r})"

    def __enter__(self) -> "Result":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        width = len(self.columns)
        for front, page in self._pages():
            for batch in page.batches:
                columns = self._arranged(front, batch)
                yield from zip(*map(_values, columns), strict=False)
            data = iter(list(page.values))  # From a node before 0.6.0.
            while length_hint(data):
                yield (*front, *_data.decode(data, width - len(front)))

    @property
    def columns(self) -> list[str]:
        return self._columns

    @property
    def stamp(self) -> int | None:
        """Of its transaction's commit, or else of its snapshot. None if it read many branches."""
        transaction = self._transaction
        if transaction is None:
            return None
        return transaction.stamp or transaction.snapshot

    @property
    def stamps(self) -> dict[str, int]:
        """The snapshot of each branch that it read, by name. Asking fetches the rest of it."""
        self._fetch_all()
        return self._source.stamps()

    @cached_property
    def warnings(self) -> list[str]:
        """One for each label, link type or prop that the query reads, and no branch of it has.

        They are looked for when first asked, which for a missing name reads the whole branch.
        """
        return [] if self._warn is None else [text for (text,) in self._warn()]

    def frame(self) -> Any:
        """All rows as a pandas DataFrame, with the dtypes of any other frame."""
        from branchgraph import _frames

        return _frames.of_result(self.columns, list(self))

    def arrow(self, schema: Any = None) -> Any:
        """A pyarrow RecordBatchReader of all rows.

        A column's type is the plainest that holds all of its values: double for integers among
        floats, and text for any other mixture. To know those, it first fetches all batches, and
        keeps them for further readers: beyond 128 MiB, in a temporary file.

        With a `schema` it fetches each batch only when that is read, and casts it.
        """
        from branchgraph import _arrow

        if schema is not None:
            return _arrow.casting_reader(schema, self.columns, self._batches())
        return _arrow.reader(self._schema, self._batches())

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.arrow().__arrow_c_stream__(requested_schema)

    def close(self) -> None:
        """Lets the node drop the rows that have not been fetched."""
        self._source.close()

    @cached_property
    def _schema(self) -> Any:
        from branchgraph import _arrow

        self._keeps_all = True
        shapes = [_arrow.Shape() for _ in self.columns]
        for _, columns in self._batches():
            for shape, column in zip(shapes, columns, strict=True):
                shape.note(column)
        return _arrow.schema_of(self.columns, shapes, self._blank_types())

    def _blank_types(self) -> list[str]:
        return []

    def _arranged(self, front: tuple[Any, ...], batch: CellBatch) -> "list[Column]":
        return [*front, *batch.columns]

    def _batches(self) -> "Iterator[Batch]":
        for front, page in self._pages():
            if page.values:
                raise InvalidArgument(NEEDS_NEWER_NODES)
            for batch in page.batches:
                yield len(batch.columns[0].kinds), self._arranged(front, batch)

    def _fetch_all(self) -> None:
        self._keeps_all = True
        while self._page(self._fetched) is not None:
            pass

    def _pages(self) -> Iterator[Page]:
        for index in count():
            page = self._page(index)
            if page is None:
                return
            yield page

    def _page(self, index: int) -> Page | None:
        first_kept = self._fetched - len(self._kept or ())
        if index < first_kept:
            raise InvalidArgument("a result of over 8 MiB can be read only once; keep its rows")
        if self._kept is not None and index < self._fetched:
            return self._kept[index - first_kept]
        return None if self._ended else self._fetch()

    def _keep(self, page: Page) -> None:
        self._failure = InvalidArgument(
            "a page of the result could not be kept; run the query again"
        )
        if self._kept is None and self._keeps_all:
            self._kept = Spool()
        if self._kept is not None:
            self._kept.add(page, page[1].ByteSize())
            if self._kept.bytes > _KEPT_BYTES_MAX and not self._keeps_all:
                self._kept = None
        self._fetched += 1

    def _fetch(self) -> Page | None:
        """After any failure it fails again, so that part of a result never passes for all of it."""
        if self._failure is not None:
            raise self._failure
        self._failure = InvalidArgument("the result was interrupted; run the query again")
        try:
            page = self._source.fetch()
        except Error as error:
            self._failure = error
            raise
        if page is None:
            self._ended = True
        else:
            self._keep(page)
        self._failure = None  # Last, since an interrupt can come between any two lines.
        return page


class Scan(Result):
    """The answer to `Database.scan`: the columns `branch`, `id` and then the props."""

    def __init__(self, props: list[str] | None, source: Source) -> None:
        super().__init__(["branch", "id"], source, None)
        self._given = props

    @cached_property
    def _props(self) -> list[str]:
        if self._given is not None:
            return self._given
        self._fetch_all()
        batches = (batch for _, page in self._pages() for batch in page.batches)
        return sorted({prop for batch in batches for prop in batch.props})

    @property
    def columns(self) -> list[str]:
        """A prop that is called `branch` or `id` gets `props.` in front."""
        labels, props = dict.fromkeys(self._columns), set(self._props)
        for prop in self._props:
            label = prop
            while label in labels or (label != prop and label in props):
                label = f"props.{label}"
            labels[label] = None
        return list(labels)

    def _blank_types(self) -> list[str]:
        return ["string", "string", *["double"] * len(self._props)]

    def _arranged(self, front: tuple[Any, ...], batch: CellBatch) -> "list[Column]":
        ids, *others = batch.columns
        found = dict(zip(batch.props, others, strict=True))
        return [*front, ids, *map(found.get, self._props)]


def _values(column: "Column") -> Any:
    return repeat(column) if column is None or isinstance(column, str) else _cells.values(column)
