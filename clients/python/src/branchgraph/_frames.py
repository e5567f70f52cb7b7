"""Between pandas DataFrames and the API's frames. Only the calls that need pandas import this."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from branchgraph import _values
from branchgraph._errors import InvalidArgument
from branchgraph.v1.frames_pb2 import Column, Frame

_ROW = "<u4"
_PACKED = {"flags": "?", "integers": "<i8", "reals": "<f8"}
_LINK_COLUMNS = {"source": "ids", "type": "types", "target": "targets", "key": "keys"}
_PIECE_ROWS = 4096
_PIECE_BYTES = 2 << 20
_CELL_BYTES = 16  # A number with its framing, as the node counts it.

# Some of a prop's values, all of one kind: their rows, and an array of them.
_Run = tuple[Any, Any]


def entities(pages: list[Frame], props: list[str] | None) -> Any:
    index = pd.Index(_joined(pages, "ids"), name="id")
    return pd.DataFrame(_props(pages, props), index=index, copy=False)


def links(pages: list[Frame], props: list[str] | None) -> Any:
    columns = {name: _joined(pages, field) for name, field in _LINK_COLUMNS.items()}
    found = _props(pages, props)
    for name, values in found.items():
        label = name
        while label in columns or (label != name and label in found):
            label = f"props.{label}"
        columns[label] = values
    return pd.DataFrame(columns, copy=False)


def _joined(pages: list[Frame], field: str) -> Any:
    texts: list[str] = []
    for page in pages:
        texts += getattr(page, field)[:]
    return np.array(texts, dtype=object)


def _props(pages: list[Frame], names: list[str] | None) -> dict[str, Any]:
    runs: dict[str, list[_Run]] = {}
    count = 0
    for page in pages:
        for column in page.columns:
            rows = np.frombuffer(column.rows, _ROW).astype(np.intp) + count
            runs.setdefault(column.name, []).append((rows, _decode(column)))
        count += len(page.ids)
    wanted = sorted(runs) if names is None else names
    return {name: _assemble(runs.get(name, []), count) for name in wanted}


def _decode(column: Column) -> Any:
    for field, dtype in _PACKED.items():
        if packed := getattr(column, field):
            return np.frombuffer(packed, dtype)
    values = column.texts[:] or [_values.decode_value(value) for value in column.values]
    return np.fromiter(values, object, len(values))


def _assemble(runs: list[_Run], count: int) -> Any:
    """A column of the plainest dtype that holds every value, and every gap, exactly."""
    dtypes = {values.dtype for _, values in runs} or {np.dtype(float)}
    dtype = dtypes.pop() if len(dtypes) == 1 else np.dtype(object)
    column = np.full(count, None if dtype.kind == "O" else 0, dtype)
    missing = np.ones(count, bool)
    for rows, values in runs:
        column[rows] = values
        missing[rows] = False
    if dtype.kind == "f":
        if np.isnan(column).any():  # A stored NaN is a value, so the gaps need another mark.
            return pd.arrays.FloatingArray(column, missing)
        column[missing] = np.nan
    elif dtype.kind != "O" and missing.any():
        masked = pd.arrays.IntegerArray if dtype.kind == "i" else pd.arrays.BooleanArray
        return masked(column, missing)
    return column


class _Prop:
    """One column of a user's DataFrame, checked and ready to be sent."""

    def __init__(self, name: object, series: Any) -> None:
        self.name = _values.text("a column's name", name)
        self.missing = series.isna().to_numpy(bool)
        self.bytes: Any = _CELL_BYTES + len(self.name.encode())
        self.field = {"b": "flags", "i": "integers", "u": "integers", "f": "reals"}.get(
            series.dtype.kind, "values"
        )
        if self.field == "values":
            self._take_objects(series.to_numpy(object))
            return
        if series.dtype.kind == "u" and (series > _values.INTEGER_MAX).any():
            raise InvalidArgument(f"prop {name!r} is beyond 64 bits; store it as text or a float")
        self.values = np.zeros(len(series), _PACKED[self.field])
        self.values[~self.missing] = series[~self.missing].to_numpy(self.values.dtype)

    def _take_objects(self, objects: Any) -> None:
        self.values = np.empty(len(objects), object)
        present = objects[~self.missing]
        if all(type(value) is str for value in present):
            self.field = "texts"
            self.values[~self.missing] = present
            sizes = [len(_values.text(f"prop {self.name!r}", each).encode()) for each in present]
        else:
            column = Column()
            for value in present:
                _values.encode_value(self.name, value, column.values.add())
            self.values[~self.missing] = np.fromiter(column.values, object, len(present))
            sizes = [value.ByteSize() for value in column.values]
        self.bytes = np.full(len(objects), self.bytes)
        self.bytes[~self.missing] += np.array(sizes, np.intp)

    def add_to(self, frame: Frame, start: int, end: int) -> None:
        missing = self.missing[start:end]
        if missing.any():
            frame.columns.add(name=self.name, rows=_rows(missing))
        if not missing.all():
            values = self.values[start:end][~missing]
            content = values.tobytes() if self.field in _PACKED else values.tolist()
            frame.columns.add(name=self.name, rows=_rows(~missing), **{self.field: content})


def _rows(chosen: Any) -> bytes:
    return bytes(np.flatnonzero(chosen).astype(_ROW).tobytes())


def pieces(table: Any) -> Iterator[tuple[Frame, int]]:
    """Frames that each suit one commit, with about their bytes as edits. It checks all first."""
    if isinstance(table, pd.Series):
        table = table.to_frame(table.name)
    if not isinstance(table, pd.DataFrame):
        raise _values.refusal("the frame", table, "a pandas DataFrame indexed by id")
    if table.columns.has_duplicates:
        raise InvalidArgument("two of the frame's columns have the same name; rename one")
    ids = _ids(table.index.tolist())
    if table.index.has_duplicates:  # The last wins, which commits side by side would not ensure.
        table = table[~table.index.duplicated(keep="last")]
        ids = table.index.tolist()
    props = [_Prop(name, series) for name, series in table.items()]
    row_bytes = np.fromiter(map(len, ids), np.intp, len(ids)) + sum(prop.bytes for prop in props)
    return _cut(ids, props, row_bytes)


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
