"""The columns of a result's batches, as Python's values."""

from itertools import pairwise
from struct import unpack
from typing import Any

from branchgraph import _data
from branchgraph.v1.query_pb2 import Cells

_NUMBERS = {Cells.FLAG: "?7x", Cells.INTEGER: "q", Cells.REAL: "d"}


def values(cells: Cells) -> list[Any]:
    kinds, present = cells.kinds, cells.kinds_present
    if not present & (present - 1):
        return _as(present.bit_length() - 1, cells, kinds)
    found = {kind: _as(kind, cells, kinds) for kind in Cells.Kind.values() if present >> kind & 1}
    return [found[kind][row] for row, kind in enumerate(kinds)]


def _as(kind: int, cells: Cells, kinds: bytes) -> list[Any]:
    """An item for each row, which is its value if the row has this kind."""
    count = len(kinds)
    if kind in _NUMBERS:
        layout = _NUMBERS[kind] * count if kind == Cells.FLAG else f"{count}{_NUMBERS[kind]}"
        return list(unpack("<" + layout, cells.numbers))
    if kind == Cells.LIST:
        return _cut(values(cells.items), cells.item_offsets)
    if kind == Cells.DATA:
        return _cut(cells.data, cells.offsets)
    if kind == Cells.TEXT:
        data = cells.data
        if data.isascii():
            return _cut(data.decode(), cells.offsets)
        parts = zip(_cut(data, cells.offsets), kinds, strict=True)
        return [part.decode() if its == kind else None for part, its in parts]
    if kind == Cells.OTHER:
        others = iter(_data.decode(iter(list(cells.others)), kinds.count(kind)))
        return [next(others) if its == kind else None for its in kinds]
    return [None] * count


def _cut(whole: Any, offsets: bytes) -> list[Any]:
    return [whole[start:end] for start, end in pairwise(unpack(f"<{len(offsets) // 4}i", offsets))]
