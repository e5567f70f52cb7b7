"""The columns of a result's batches, as Apache Arrow's. Only the calls that need pyarrow import it.

A node sends Arrow's own buffers, so a column of one kind is neither copied nor decoded.
"""

import base64
import dataclasses
import json
from collections.abc import Iterable, Iterator
from typing import Any

from branchgraph import _cells
from branchgraph._errors import InvalidArgument
from branchgraph.v1.query_pb2 import Cells

try:
    import pyarrow as pa
    import pyarrow.compute
except ImportError as error:
    raise ImportError("Arrow results need pyarrow: pip install 'branchgraph[arrow]'") from error

_compute: Any = pyarrow.compute  # Its functions are made at run time.

Column = Cells | str | None
"""Cells, or what each row of a batch has: a branch's name, or nothing."""

Batch = tuple[int, list[Column]]
"""The number of its rows, and its columns."""

_EXACT_INTEGER_MAX = 2**53
_NUMBER = 1 << Cells.INTEGER | 1 << Cells.REAL
_PLAIN = {
    1 << Cells.FLAG: pa.bool_(),
    1 << Cells.INTEGER: pa.int64(),
    1 << Cells.REAL: pa.float64(),
    1 << Cells.TEXT: pa.string(),
    1 << Cells.DATA: pa.binary(),
}


class Shape:
    """What the batches so far have had in one column."""

    def __init__(self) -> None:
        self._kinds = 0
        self._exact = True
        self._items: Shape | None = None

    def note(self, column: Column) -> "Shape":
        if isinstance(column, str):
            self._kinds |= 1 << Cells.TEXT
        elif column is not None:
            self._kinds |= column.kinds_present & ~(1 << Cells.NULL)
            if column.kinds_present >> Cells.INTEGER & 1 and self._exact:
                bounds = _compute.min_max(_numbers(column, Cells.INTEGER)).as_py()
                self._exact = max(-bounds["min"], bounds["max"]) <= _EXACT_INTEGER_MAX
            if column.HasField("items"):
                self._items = (self._items or Shape()).note(column.items)
        return self

    def type(self) -> Any:
        """The plainest that holds every value exactly, which for a mixture is text."""
        if self._kinds == _NUMBER and self._exact:
            return pa.float64()
        if self._kinds == 1 << Cells.LIST and self._items is not None:
            return pa.list_(self._items.type())
        return _PLAIN.get(self._kinds, pa.string()) if self._kinds else pa.null()


def schema_of(names: list[str], shapes: list[Shape], blanks: list[str]) -> Any:
    """`blanks` names the types of the first columns, for where they have no values."""
    types = [shape.type() for shape in shapes]
    for place, name in enumerate(blanks):
        if pa.types.is_null(types[place]):
            types[place] = pa.type_for_alias(name)
    return pa.schema(zip(_distinct(names), types, strict=True))


def _distinct(names: list[str]) -> list[str]:
    """A query on many branches may have a column `branch` of its own."""
    labels: dict[str, None] = {}
    for name in names:
        label = name
        while label in labels or (label != name and label in names):
            label += "_1"
        labels[label] = None
    return list(labels)


def reader(schema: Any, batches: Iterable[Batch]) -> Any:
    """For a schema that was made of these batches' shapes."""

    def converted() -> Iterator[Any]:
        for count, columns in batches:
            pairs = zip(columns, schema.types, strict=True)
            yield pa.record_batch([_array(*pair, count) for pair in pairs], schema=schema)

    return pa.RecordBatchReader.from_batches(schema, converted())


def casting_reader(given: Any, names: list[str], batches: Iterable[Batch]) -> Any:
    """For the user's schema. A value that does not fit it is an error."""
    schema = pa.schema(given)
    if schema.names not in (names, _distinct(names)):
        raise InvalidArgument(f"the schema must have the result's columns, which are {names}")

    def cast(column: Column, field: Any, count: int) -> Any:
        try:
            return _fitted(column, field.type, count)
        except (pa.ArrowException, ValueError) as error:
            raise InvalidArgument(f"the column {field.name!r} does not fit: {error}") from None

    def converted() -> Iterator[Any]:
        for count, columns in batches:
            pairs = zip(columns, schema, strict=True)
            yield pa.record_batch([cast(*pair, count) for pair in pairs], schema=schema)

    return pa.RecordBatchReader.from_batches(schema, converted())


def _fitted(column: Column, type: Any, count: int) -> Any:
    """Each kind of value is cast by itself, so that none depends on the others in its batch."""
    if pa.types.is_dictionary(type):
        return _fitted(column, type.value_type, count).dictionary_encode().cast(type)
    if type in (pa.string(), pa.large_string(), pa.string_view()) or isinstance(column, str):
        return _array(column, pa.string(), count).cast(type)
    if column is None:
        return pa.nulls(count, type)
    kinds = [kind for kind in Cells.Kind.values() if column.kinds_present >> kind & 1]
    parts = [_fitted_kind(column, kind, type, count) for kind in kinds if kind != Cells.NULL]
    if len(parts) > 1:
        return _compute.coalesce(*parts)
    return parts[0] if parts else pa.nulls(count, type)


def _fitted_kind(cells: Cells, kind: int, type: Any, count: int) -> Any:
    """Null in the rows of other kinds."""
    if kind == Cells.LIST and hasattr(type, "value_type"):
        items = _fitted(cells.items, type.value_type, len(cells.items.kinds))
        return _lists(cells, items, pa.list_(items.type), count).cast(type)
    if kind in (Cells.TEXT, Cells.DATA):
        return _bytes(cells, kind, count).cast(type)
    if kind not in (Cells.FLAG, Cells.INTEGER, Cells.REAL):
        raise ValueError(f"it has a list, map, entity, link or path, which is no {type}")
    numbers = _numbers(cells, kind).cast(_PLAIN[1 << kind])
    fitted = numbers.cast(type)
    if type != numbers.type:
        _require_same(numbers, fitted)
    return fitted


def _require_same(numbers: Any, fitted: Any) -> None:
    """Arrow's own checks let some changes pass. A shorter float may round, within its range."""
    if pa.types.is_floating(fitted.type):
        fitted = fitted.cast(pa.float64())
    back = fitted.cast(numbers.type)
    if pa.types.is_floating(numbers.type) and pa.types.is_floating(fitted.type):
        changed = _compute.or_(
            _compute.not_equal(_compute.is_inf(back), _compute.is_inf(numbers)),
            _compute.not_equal(_compute.equal(back, 0.0), _compute.equal(numbers, 0.0)),
        )
    else:
        changed = _compute.not_equal(back, numbers)
    if len(unfit := numbers.filter(changed)):
        raise ValueError(f"{unfit[0]} would change")


def _lists(cells: Cells, items: Any, type: Any, count: int) -> Any:
    buffers = [_valid(cells, Cells.LIST), pa.py_buffer(cells.item_offsets)]
    return pa.Array.from_buffers(type, count, buffers, children=[items])


def _bytes(cells: Cells, kind: int, count: int) -> Any:
    buffers = [_valid(cells, kind), pa.py_buffer(cells.offsets), pa.py_buffer(cells.data)]
    return pa.Array.from_buffers(_PLAIN[1 << kind], count, buffers)


def _array(column: Column, type: Any, count: int) -> Any:
    if isinstance(column, str):
        return pa.repeat(pa.scalar(column, type), count)
    kinds = 0 if column is None else column.kinds_present & ~(1 << Cells.NULL)
    if column is None or not kinds:
        return pa.nulls(count, type)
    if type == pa.float64() and kinds != 1 << Cells.REAL:
        whole = _numbers(column, Cells.INTEGER).cast(type)
        return _compute.coalesce(whole, _numbers(column, Cells.REAL))
    if pa.types.is_list(type):
        items = _array(column.items, type.value_type, len(column.items.kinds))
        return _lists(column, items, type, count)
    if _PLAIN.get(kinds) != type:
        return pa.array(map(_spelt, _cells.values(column)), type, size=count)
    kind = kinds.bit_length() - 1
    if kind in (Cells.TEXT, Cells.DATA):
        return _bytes(column, kind, count)
    return _numbers(column, kind).cast(type)


def _numbers(cells: Cells, kind: int) -> Any:
    """Null in the rows of other kinds."""
    type = pa.float64() if kind == Cells.REAL else pa.int64()
    numbers = pa.py_buffer(cells.numbers)
    if numbers.address % 8:  # Some readers refuse what is not aligned.
        aligned = pa.allocate_buffer(numbers.size)
        memoryview(aligned).cast("B")[:] = memoryview(numbers).cast("B")
        numbers = aligned
    return pa.Array.from_buffers(type, numbers.size // 8, [_valid(cells, kind), numbers])


def _valid(cells: Cells, kind: int) -> Any:
    if cells.kinds_present == 1 << kind:
        return None
    kinds = pa.py_buffer(cells.kinds)
    each = pa.Array.from_buffers(pa.uint8(), kinds.size, [None, kinds])
    return _compute.equal(each, pa.scalar(kind, pa.uint8())).buffers()[1]


def _spelt(value: Any) -> str | None:
    """Text as it is, bytes in Base64, and anything else as JSON."""
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), default=_plain)


def _plain(value: Any) -> Any:
    if isinstance(value, bytes):
        return _spelt(value)
    names = (field.name for field in dataclasses.fields(value))
    return {
        name: getattr(value, name)
        for name in names
        if name not in ("content", "content_size") and getattr(value, name) is not None
    }
