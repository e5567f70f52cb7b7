"""Between pandas DataFrames and the API's frames. Only the calls that need pandas import this."""

import re
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import pairwise
from sys import getsizeof
from typing import Any

import numpy as np
import pandas as pd

from branchgraph import _chunks, _columns, _values
from branchgraph._columns import Exists, Run
from branchgraph._compare import Row
from branchgraph._errors import InvalidArgument
from branchgraph._transaction import link_edit
from branchgraph.v1.compare_pb2 import DiffPage, EntityChange, LinkChange
from branchgraph.v1.frames_pb2 import Column, Frame, ReadFrame

_ROW = "<u4"
_PACKED = {"flags": "?", "integers": "<i8", "reals": "<f8"}
_FIELDS = {np.dtype(dtype).kind: field for field, dtype in _PACKED.items()}
_LINK_COLUMNS = {"source": "ids", "type": "types", "target": "targets", "key": "keys"}
_TAKEN_LABEL = re.compile(r"(props\.)*(source|type|target|key)")
_PIECE_ROWS = 4096
_PIECE_BYTES = 2 << 20
_TEXT_BYTES = 64  # What Python takes for a text besides its characters.
_CELL_BYTES = 16  # A number with its framing, as the node counts it.


def names(labels: Any) -> list[str]:
    """The props that a user has asked for, who may name them as a frame's columns do."""
    if isinstance(labels, str | bytes) or not isinstance(labels, Iterable):
        raise _values.refusal("the list of props", labels, "a list of str")
    return [_columns.name_of(label) for label in labels]


class Rows:
    """A frame on its way to pandas. Nothing changes its arrays, so it may be kept and shared."""

    def __init__(self, names: list[Any], runs: dict[str, list[Run]]) -> None:
        """`names` has the arrays that name each row: an id, or the four texts of a link."""
        self.ids = names[0]
        self._names = names
        self._runs = runs

    @classmethod
    def decode(cls, pages: list[Frame], links: bool) -> "Rows":
        fields = _LINK_COLUMNS.values() if links else ["ids"]
        return cls([_joined(pages, field) for field in fields], _runs(pages))

    @cached_property
    def size(self) -> int:
        """About how many bytes it takes."""
        runs = [array for runs in self._runs.values() for run in runs for array in run]
        return sum(map(_size, [*self._names, *runs]))

    def changed(self, dropped: "Rows", added: "Rows") -> "Rows":
        """Without the rows that have the names of some, and with others."""
        if not len(dropped.ids) and not len(added.ids):
            return self
        kept = ~pd.Index(self.ids, dtype=object).isin(dropped.ids)
        if len(self._names) > 1:
            gone = set(zip(*dropped._names, strict=True))
            suspects = zip(*(names[~kept] for names in self._names), strict=True)
            kept[~kept] = [name not in gone for name in suspects]
        places, count = np.cumsum(kept) - 1, int(kept.sum())
        runs: dict[str, list[Run]] = {}
        for name, old in self._runs.items():
            for rows, values in old:
                if (stay := kept[rows]).any():
                    runs.setdefault(name, []).append((places[rows[stay]], values[stay]))
        for name, new in added._runs.items():
            runs.setdefault(name, []).extend((rows + count, values) for rows, values in new)
        pairs = zip(self._names, added._names, strict=True)
        names = [np.concatenate([old[kept], new]) for old, new in pairs]
        return Rows(names, {name: _merged(each) for name, each in runs.items()})

    def after(self, diff: DiffPage, query: ReadFrame) -> "Rows":
        """The rows of the query once its branch has gone through these differences."""
        changes: list[tuple[tuple[str, ...], Any]]
        if query.links:
            changes = [(_name(change), _after(change)) for change in diff.links]
        else:
            changes = [((change.id,), _after(change)) for change in diff.entities]
        wanted = set(query.props) if query.only_props else None
        added = [
            (name, {p.name: p.value for p in state.props if wanted is None or p.name in wanted})
            for name, state in changes
            if state is not None and (not query.HasField("type") or state.type == query.type)
        ]
        runs = {
            prop: _columns.runs_of(
                [_values.decode_value(row[prop]) if prop in row else None for _, row in added]
            )
            for prop in {prop for _, row in added for prop in row}
        }

        def names(rows: list[tuple[tuple[str, ...], Any]]) -> list[Any]:
            places = range(len(self._names))
            return [np.array([name[place] for name, _ in rows], object) for place in places]

        return self.changed(Rows(names(changes), {}), Rows(names(added), runs))

    def entities(self, props: list[str] | None, exists: Exists) -> Any:
        index = pd.Index(self.ids.copy(), name="id")
        return _columns.table(self._chosen(props, exists), index, [self.ids])

    def links(self, props: list[str] | None, exists: Exists) -> Any:
        everyone = np.arange(len(self.ids))
        columns: dict[str, list[Run]] = {
            label: [(everyone, names)]
            for label, names in zip(_LINK_COLUMNS, self._names, strict=True)
        }
        found = self._chosen(props, exists)
        columns.update((_link_label(name), runs) for name, runs in found.items())
        mixed = any(len({values.dtype for _, values in runs}) > 1 for runs in found.values())
        # The user may drop the keys.
        names = [_link_names(self._names[:count]) for count in (3, 4)] if mixed else []
        return _columns.table(columns, pd.RangeIndex(len(everyone)), names)

    def of_links(self, keyed: bool) -> tuple[Any, dict[str, list[Run]]]:
        """The names of its links, and the runs by the labels of their columns."""
        runs = {_link_label(name): each for name, each in self._runs.items()}
        return _link_names(self._names[: 4 if keyed else 3]), runs

    def _chosen(self, props: list[str] | None, exists: Exists) -> dict[str, list[Run]]:
        chosen = _columns.choose(self._runs, props, len(self.ids), exists)
        return {name: [(rows, _unshared(of)) for rows, of in runs] for name, runs in chosen.items()}


def _unshared(values: Any) -> Any:
    """With copies of its lists, the only values that a user could change in place."""
    if values.dtype != object or list not in set(map(type, values)):
        return values
    return np.fromiter((v[:] if type(v) is list else v for v in values), object, len(values))


def _merged(runs: list[Run]) -> list[Run]:
    """One run of each dtype, however many changes have been made."""
    kinds: dict[Any, list[Run]] = {}
    for run in runs:
        kinds.setdefault(run[1].dtype, []).append(run)
    return [
        (np.concatenate([rows for rows, _ in same]), np.concatenate([values for _, values in same]))
        for same in kinds.values()
    ]


def _size(array: Any) -> int:
    if array.dtype != object:
        return int(array.nbytes)
    objects = array.tolist()
    try:
        return len("".join(objects)) + _TEXT_BYTES * len(objects)
    except TypeError:  # Bytes or lists.
        items = (item for each in objects if type(each) is list for item in each)
        return sum(map(getsizeof, objects)) + sum(map(getsizeof, items))


def _name(change: LinkChange) -> tuple[str, ...]:
    link = _after(change) or change.before
    return link.source, link.type, link.target, link.key


def _after(change: EntityChange | LinkChange) -> Any:
    return change.after if change.HasField("after") else None


def of_rows(rows: list[Row], props: list[str], exists: Exists) -> Any:
    """Indexed by branch and id."""
    runs = {
        name: _columns.runs_of([(row.props or {}).get(name) for row in rows])
        for name in {name for row in rows for name in row.props or ()}
    }
    found = sum(row.props is not None for row in rows)
    levels = [[row.branch for row in rows], [row.id for row in rows]]
    index = pd.MultiIndex.from_arrays(levels, names=["branch", "id"])
    return _columns.table(
        _columns.choose(runs, props or None, found, exists), index, [np.array(levels[1], object)]
    )


def of_result(labels: list[str], rows: list[tuple[Any, ...]]) -> Any:
    """A query's rows. Any column of texts or entities may be made the index for writing it back."""
    if labels and labels[0] in labels[1:]:  # The query may have a column `branch` of its own.
        frame = of_result(labels[1:], [row[1:] for row in rows])
        frame.insert(0, labels[0], [row[0] for row in rows], allow_duplicates=True)
        return frame
    cells = {label: [row[place] for row in rows] for place, label in enumerate(labels)}
    ids = [
        np.array([_as_id(each) for each in column], object)
        for column in cells.values()
        if any(map(_as_id, column))
    ]
    runs = {label: _columns.runs_of(column) for label, column in cells.items()}
    frame = _columns.table(runs, pd.RangeIndex(len(rows)), ids)
    for label in labels:
        if not runs[label]:  # Nothing says that it would hold numbers.
            frame[label] = pd.Series(cells[label], dtype=object)
    return frame


def _as_id(value: Any) -> str:
    return value.id if isinstance(value, _values.Entity) else value if type(value) is str else ""


def _joined(pages: list[Frame], field: str) -> Any:
    texts: list[str] = []
    for page in pages:
        texts += getattr(page, field)[:]
    return np.array(texts, dtype=object)


def _runs(pages: list[Frame]) -> dict[str, list[Run]]:
    runs: dict[str, list[Run]] = {}
    count = 0
    for page in pages:
        for column in page.columns:
            rows = np.frombuffer(column.rows, _ROW).astype(np.intp) + count
            runs.setdefault(column.name, []).append((rows, _decode(column)))
        count += len(page.ids)
    return runs


def _decode(column: Column) -> Any:
    for field, dtype in _PACKED.items():
        if packed := getattr(column, field):
            return np.frombuffer(packed, dtype)
    values = column.texts[:] or [_values.decode_value(value) for value in column.values]
    return np.fromiter(values, object, len(values))


class _Prop:
    """One column of a user's DataFrame, checked and ready to be sent."""

    def __init__(self, name: str, runs: list[Run], count: int) -> None:
        self.name = name
        self.bytes = np.full(count, _CELL_BYTES + len(name.encode()))
        self._gaps = np.ones(count, bool)
        self._runs = [(rows, *self._encode(rows, values)) for rows, values in runs]

    def _encode(self, rows: Any, values: Any) -> tuple[str, Any]:
        self._gaps[rows] = False
        if values.dtype != object:
            return _FIELDS[values.dtype.kind], values
        if all(type(value) is str for value in values):
            field, encoded = "texts", values.tolist()
            sizes = [len(_values.text(f"prop {self.name!r}", each).encode()) for each in encoded]
        else:
            column = Column()
            for value in values:
                _values.encode_value(self.name, value, column.values.add())
            field, encoded = "values", list(column.values)
            sizes = [value.ByteSize() for value in encoded]
        self.bytes[rows] += np.array(sizes, np.intp)
        return field, encoded

    def add_to(self, frame: Frame, start: int, end: int) -> None:
        if (gaps := np.flatnonzero(self._gaps[start:end])).size:
            frame.columns.add(name=self.name, rows=gaps.astype(_ROW).tobytes())
        for rows, field, values in self._runs:
            first, last = np.searchsorted(rows, [start, end])
            if first < last:
                content = values[first:last].tobytes() if field in _PACKED else values[first:last]
                packed = (rows[first:last] - start).astype(_ROW).tobytes()
                frame.columns.add(name=self.name, rows=packed, **{field: content})


def pieces(
    table: Any, read: Callable[[list[str], list[str]], list[Frame]]
) -> Iterator[tuple[Frame, int]]:
    """Frames that each suit one commit, with about their bytes as edits. It checks all first.

    `read` fetches what is stored for some ids and props.
    """

    def stored(ids: list[str], props: list[str]) -> tuple[Any, dict[str, list[Run]]]:
        pages = read(ids, props)
        return _joined(pages, "ids"), _runs(pages)

    if isinstance(table, pd.Series):
        if table.name is None:
            raise InvalidArgument("the Series needs its prop's name; give one with rename()")
        table = table.to_frame(table.name)
    if not isinstance(table, pd.DataFrame):
        raise _values.refusal("the frame", table, "a pandas DataFrame indexed by id")
    labels = names(table.columns)
    if len(set(labels)) < len(labels):
        raise InvalidArgument("two of the frame's columns have the same name; rename one")
    ids = _ids(table.index.tolist())
    if table.index.has_duplicates:  # The last wins, which commits side by side would not ensure.
        table = table[~table.index.duplicated(keep="last")]
        ids = table.index.tolist()
    columns = zip(labels, _columns.take_apart(table, stored), strict=True)
    props = [_Prop(name, runs, len(ids)) for name, runs in columns]
    row_bytes = np.fromiter(map(len, ids), np.intp, len(ids)) + sum(prop.bytes for prop in props)
    return _cut(ids, props, row_bytes)


def rows_of_links(links: list[_values.Link], props: list[str]) -> Rows:
    names = [np.array([getattr(link, part) for link in links], object) for part in _LINK_COLUMNS]
    runs = {name: _columns.runs_of([link.props.get(name) for link in links]) for name in props}
    return Rows(names, runs)


def link_pieces(
    table: Any, read: Callable[[set[str], list[str]], Rows]
) -> list[tuple[list[bytes], str]]:
    """The encoded edits of each commit, with its first source. It checks all first.

    `read` fetches some props of the links from some sources, and perhaps of other links.
    """
    if not isinstance(table, pd.DataFrame):
        raise _values.refusal("the frame", table, "a pandas DataFrame")
    labels = names(table.columns)
    if len(set(labels)) < len(labels) or not {"source", "type", "target"} <= set(labels):
        raise InvalidArgument(
            "a frame of links needs the columns source, type and target, and no name twice"
        )
    ends = [
        _cells(_columns.take_column(table, labels.index(label)) if label in labels else [], table)
        for label in _LINK_COLUMNS
    ]
    keyed = "key" in labels

    def stored(_: list[str], wanted: list[str]) -> tuple[Any, dict[str, list[Run]]]:
        if not keyed and not table.attrs:  # They are new, and were not read from anywhere.
            return np.array([], object), {}
        sources = {source for source in ends[0] if isinstance(source, str)}
        return read(sources, list(map(_link_prop, wanted))).of_links(keyed)

    named = table.set_axis(pd.Index(_link_names(ends[: 4 if keyed else 3]), dtype=object))
    props = {
        _link_prop(label): _cells(runs, table)
        for label, runs in zip(labels, _columns.take_apart(named, stored), strict=True)
        if label not in _LINK_COLUMNS
    }
    edits: dict[tuple[str, ...], bytes] = {}  # The last of a name wins, as in one commit.
    for row, (source, type, target, key) in enumerate(zip(*ends, strict=True)):
        if type == _chunks.TYPE and str(target).startswith(_chunks.TYPE + "/"):
            continue  # It belongs to a file or store, which may have been written since.
        given = {name: values[row] for name, values in props.items() if values[row] is not None}
        edit = link_edit(source, type, target, given, key)
        edits[source, type, target, edit.link.key] = edit.SerializeToString()
    cut: list[tuple[list[bytes], str]] = []
    room = 0
    for name, encoded in edits.items():
        if room <= 0:
            cut.append(([], name[0]))
            room = _PIECE_BYTES
        cut[-1][0].append(encoded)
        room -= max(len(encoded), _PIECE_BYTES // _PIECE_ROWS)
    return cut


def _cells(runs: list[Run], table: Any) -> list[Any]:
    cells: list[Any] = [None] * len(table)
    for rows, values in runs:
        for row, value in zip(rows.tolist(), values.tolist(), strict=True):
            cells[row] = value
    return cells


def _link_names(parts: list[Any]) -> Any:
    """What stands for the ids of entities, where integers among doubles are noted."""
    return np.array([repr(name) for name in zip(*parts, strict=True)], object)


def _link_label(prop: str) -> str:
    """It does not depend on the other columns, which the user may drop."""
    return f"props.{prop}" if _TAKEN_LABEL.fullmatch(prop) else prop


def _link_prop(label: str) -> str:
    return label.removeprefix("props.") if _TAKEN_LABEL.fullmatch(label) else label


def _ids(index: Iterable[Any]) -> list[str]:
    ids = list(index)
    try:
        "".join(ids).encode()
    except (TypeError, UnicodeEncodeError):
        _values.texts("the ids in the frame's index", ids)
    return ids


def _cut(ids: list[str], props: list[_Prop], row_bytes: Any) -> Iterator[tuple[Frame, int]]:
    filled = np.cumsum(np.maximum(row_bytes, _PIECE_BYTES // _PIECE_ROWS)) // _PIECE_BYTES
    starts = np.flatnonzero(np.diff(filled, prepend=-1)).tolist()
    for start, end in pairwise([*starts, len(ids)]):
        frame = Frame(ids=ids[start:end])
        for prop in props:
            prop.add_to(frame, start, end)
        yield frame, int(row_bytes[start:end].sum())
