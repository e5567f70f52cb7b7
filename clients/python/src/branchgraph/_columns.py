"""Between props' values and pandas' columns: the one conversion behind frames and tables.

What is read and written back unchanged is stored as it was, and what cannot be stored is refused.
"""

import datetime
import json
import zlib
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import pandas as pd

from branchgraph import _values
from branchgraph._errors import InvalidArgument

# Some of a prop's values, all of one kind: their rows, and an array of them.
Run = tuple[Any, Any]
# Whether a prop that none of the rows has may be asked for.
Exists = Callable[[str], bool]
# Given ids and props' names: the ids that exist, and the values that they have.
Stored = Callable[[list[str], list[str]], tuple[Any, dict[str, list[Run]]]]

_DTYPES = {bool: "?", int: "<i8", float: "<f8"}
_EXACT_INTEGER_MAX = 2**53
# In DataFrame.attrs, for each column of doubles: the ids whose values are integers, with those.
# They are JSON text, which pandas hands on without a copy, and saves with Parquet.
_INTEGERS = "branchgraph.integers"
# Also there, as JSON text: the columns of numbers that were read, each with its kind, length and
# checksum. A column that has grown has values from elsewhere.
_NUMBERS = "branchgraph.numbers"
# And the names of the other columns.
_OTHERS = "branchgraph.others"


class StoredNaN(float):
    """A NaN that is a value. In a column of objects, any other NaN is pandas' mark of a gap."""


def runs_of(values: list[Any]) -> list[Run]:
    """Sorts a prop's values by kind. None is a gap."""
    rows: dict[type, list[int]] = {}
    for row, value in enumerate(values):
        if value is not None:
            rows.setdefault(type(value), []).append(row)
    return [
        (np.array(some), np.fromiter((values[row] for row in some), _DTYPES.get(kind, object)))
        for kind, some in rows.items()
    ]


def choose(
    runs: Mapping[str, list[Run]], names: list[str] | None, rows: int, exists: Exists
) -> dict[str, list[Run]]:
    """The runs of the props that were asked for, or of all."""
    for name in names or ():
        if rows and not runs.get(name) and not exists(name):
            raise InvalidArgument(
                f"nothing on the branch has a prop {name!r}; check its spelling,"
                " or pass missing_ok=True for an empty column"
            )
    return {name: runs.get(name, []) for name in (sorted(runs) if names is None else names)}


def table(props: Mapping[str, list[Run]], index: Any, ids: list[Any]) -> Any:
    """A DataFrame. `ids` has each array that may hold the ids of its rows' entities."""
    columns = {name: assemble(runs, len(index)) for name, runs in props.items()}
    notes = {}
    for name, runs in props.items():
        if columns[name].dtype.kind == "f" and (integers := _cells(runs, "i", ids)):
            # The note goes by id alone, and an id may have several rows.
            if not set(integers).isdisjoint(_cells(runs, "f", ids)):
                columns[name] = assemble(runs, len(index), np.dtype(object))
            else:
                notes[name] = json.dumps(list(zip(*integers, strict=True)))
    frame = pd.DataFrame(columns, index, copy=False)
    if notes:
        frame.attrs[_INTEGERS] = notes
    numbers = {
        name: (column.dtype.kind, len(index), _checksum(frame[name]))
        for name, column in columns.items()
        if props[name] and column.dtype.kind in "if"
    }
    if numbers:
        frame.attrs[_NUMBERS] = json.dumps(numbers)
        frame.attrs[_OTHERS] = json.dumps([name for name in columns if name not in numbers])
    return frame


def _checksum(numbers: Any) -> int:
    """Of a Series' values, whatever their dtype."""
    return zlib.crc32(np.ascontiguousarray(numbers.to_numpy(float, na_value=np.nan)))


def _cells(runs: list[Run], kind: str, ids: list[Any]) -> list[tuple[str, Any]]:
    """The values of one kind, each with its id."""
    return [
        cell
        for rows, values in runs
        if values.dtype.kind == kind
        for names in ids
        for cell in zip(names[rows].tolist(), values.tolist(), strict=True)
    ]


def assemble(runs: list[Run], count: int, dtype: Any = None) -> Any:
    """A column, by default of the plainest dtype that holds every value and every gap exactly."""
    dtype = _dtype([values for _, values in runs]) if dtype is None else dtype
    column = np.full(count, None if dtype.kind == "O" else 0, dtype)
    missing = np.ones(count, bool)
    for rows, values in runs:
        column[rows] = values
        missing[rows] = False
        if dtype.kind == "O" and values.dtype.kind == "f":
            column[rows[np.isnan(values)]] = np.array([StoredNaN("nan")], object)
    if dtype.kind == "f":
        if np.isnan(column).any():  # A stored NaN is a value, so the gaps need another mark.
            return pd.arrays.FloatingArray(column, missing)
        column[missing] = np.nan
    elif dtype.kind != "O" and missing.any():
        masked = pd.arrays.IntegerArray if dtype.kind == "i" else pd.arrays.BooleanArray
        return masked(column, missing)
    elif dtype.kind == "O" and any(values.dtype.kind == "f" for _, values in runs):
        return pd.Index(column, dtype=object)  # Or pandas may take it for text with gaps.
    return column


def _dtype(arrays: list[Any]) -> Any:
    kinds = {each.dtype.kind for each in arrays}
    if len(kinds) == 1:
        return arrays[0].dtype
    numbers = kinds <= {"i", "f"} and all(
        each.min() >= -_EXACT_INTEGER_MAX and each.max() <= _EXACT_INTEGER_MAX
        for each in arrays
        if each.dtype.kind == "i"
    )
    return np.dtype(float if numbers else object)


def name_of(label: object) -> str:
    """The prop that a column stands for."""
    return _values.text("a column's name", _plain(label))


def take_apart(frame: Any, stored: Stored) -> list[list[Run]]:
    """The values in each column of a DataFrame that is indexed by id. The other rows are gaps.

    pandas drops the notes in a join, among other steps, and makes a whole column of integers
    doubles for the sake of one cell. Only the store then knows which doubles stand for integers.
    """
    columns = [take_column(frame, position) for position in range(len(frame.columns))]
    noted = _trusted_notes(frame)
    doubtful: dict[str, int] = {}
    wanted = np.zeros(len(frame), bool)
    for position, name in enumerate(map(name_of, frame.columns)):
        rows, values = columns[position][-1]
        if name not in noted and values.dtype.kind == "f":
            whole = (values == np.trunc(values)) & (np.abs(values) <= float(_values.INTEGER_MAX))
            if whole.any():
                doubtful[name], wanted[rows[whole]] = position, True
    if doubtful:
        ids, found = stored(frame.index[wanted].tolist(), list(doubtful))
        for name, position in doubtful.items():
            integers = set(_cells(found.get(name, []), "i", [ids]))
            _refuse_rounded(name, frame.iloc[:, position], integers)
            columns[position][-1:] = _restore(columns[position][-1], frame.index, integers)
    return columns


def _refuse_rounded(name: str, doubles: Any, integers: set[Any]) -> None:
    """Such a double may stand for the integer, or for a small change to it."""
    rounded = {(id, float(each)): each for id, each in integers if float(each) != each}
    for id, double in doubles.dropna().items() if rounded else ():
        if integer := rounded.get((id, double)):
            raise InvalidArgument(
                f"prop {name!r} of {id!r} is {integer}, which the frame has rounded to a double;"
                " give the column the dtype Int64 before you change or join it"
            )


def _trusted_notes(frame: Any) -> set[str]:
    """The columns whose doubles are meant as doubles, but for the integers that are noted."""
    numbers = json.loads(frame.attrs.get(_NUMBERS, "{}"))
    doubles = {name_of(label): each for label, each in frame.items() if each.dtype.kind == "f"}
    cast = {name for name, (kind, _, _) in numbers.items() if kind == "i" and name in doubles}
    read = {*numbers, *json.loads(frame.attrs.get(_OTHERS, "[]"))}
    # If no column is new and no double has changed, the write is for the new type.
    if (
        cast
        and read.issuperset(map(name_of, frame.columns))
        and all(
            name in numbers and numbers[name][1:] == [len(frame), _checksum(column)]
            for name, column in doubles.items()
        )
    ):
        return set(doubles)
    grown = {name for name, (_, length, _) in numbers.items() if length < len(frame)}
    return {*numbers, *frame.attrs.get(_INTEGERS, ())} - grown - cast


def take_column(frame: Any, position: int) -> list[Run]:
    name, series = name_of(frame.columns[position]), frame.iloc[:, position]
    present = ~series.isna().to_numpy(bool)
    if series.dtype == object:
        present[~present] = [type(each) is StoredNaN for each in series.to_numpy()[~present]]
    rows = np.flatnonzero(present)
    # With the gaps gone, pandas has no reason to turn integers into doubles.
    values = _array(name, series.array[rows])
    noted = frame.attrs.get(_INTEGERS, {}).get(name)
    if noted is None or values.dtype.kind != "f":
        return [(rows, values)]
    return _restore((rows, values), frame.index, set(zip(*json.loads(noted), strict=True)))


def _restore(doubles: Run, index: Any, integers: set[Any]) -> list[Run]:
    """Makes integers of the doubles that equal one of these pairs of id and value."""
    if not integers:
        return [doubles]
    rows, values = doubles
    cells = zip(index[rows], values.tolist(), strict=True)
    same = np.fromiter((cell in integers for cell in cells), bool, len(rows))
    same &= (values != 0) | ~np.signbit(values)
    return [(rows[same], values[same].astype(_DTYPES[int])), (rows[~same], values[~same])]


def _array(name: str, values: Any) -> Any:
    if isinstance(values, pd.Categorical):
        values = values.categories.array[values.codes]
    kind = values.dtype.kind
    if kind == "u" and (values.to_numpy("<u8") > _values.INTEGER_MAX).any():
        raise InvalidArgument(f"prop {name!r} is beyond 64 bits; store it as text or a float")
    if kind in "biu" or (kind == "f" and getattr(values.dtype, "itemsize", 8) <= 8):
        return np.asarray(values, _DTYPES[{"b": bool, "f": float}.get(kind, int)])
    # By way of NumPy, Arrow's nulls within lists would become NaNs, and their neighbours doubles.
    in_arrow = isinstance(values, pd.arrays.ArrowExtensionArray)
    if in_arrow and "time64[ns]" in str(values.dtype):
        raise InvalidArgument(f"prop {name!r} has times of day in nanoseconds; cast them to text")
    objects = values.__arrow_array__().to_pylist() if in_arrow else values
    return np.fromiter(map(_plain, objects), object, len(values))


def _plain(value: Any) -> Any:
    """Dates and times become ISO 8601 text, with all their digits and their offset."""
    if type(value) is str or value is pd.NaT:
        return value
    if isinstance(value, pd.Period):
        return str(value)
    if isinstance(value, np.datetime64):
        return _plain(pd.Timestamp(value))
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, list | tuple) or (
        isinstance(value, np.ndarray) and value.ndim == 1 and value.dtype.kind in "MO"
    ):
        return [_plain(item) for item in value]
    return value
