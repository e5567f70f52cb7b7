"""The values of queries, between Python and the wire."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Any

from google.protobuf.internal.containers import RepeatedCompositeFieldContainer

from branchgraph import _values
from branchgraph._errors import InvalidArgument
from branchgraph._values import INTEGER_MAX, Entity, Link
from branchgraph.v1.query_pb2 import Datum

_DEPTH_MAX = 64


@dataclass(frozen=True, slots=True)
class Path:
    """A path that a query returned. Link `i` joins entities `i` and `i + 1`, either way."""

    entities: list[Entity]
    links: list[Link]


def encode(
    name: str, value: Any, into: "RepeatedCompositeFieldContainer[Datum]", depth: int = 0
) -> None:
    """Adds the data of a parameter, or of a part of one."""
    if depth > _DEPTH_MAX:
        raise InvalidArgument(f"the parameter {name!r} nests more than {_DEPTH_MAX} deep")
    if value is None:
        into.add()
    elif isinstance(value, bool):
        into.add(flag=value)
    elif isinstance(value, int):
        if not -INTEGER_MAX - 1 <= value <= INTEGER_MAX:
            raise InvalidArgument(f"the parameter {name!r} holds an int beyond 64 bits")
        into.add(integer=value)
    elif isinstance(value, float):
        into.add(real=value)
    elif isinstance(value, str):
        into.add(text=_values.text(name, value))
    elif isinstance(value, bytes | bytearray | memoryview):
        into.add(data=bytes(value))
    elif isinstance(value, list | tuple | range):
        into.add(list=len(value))
        for item in value:
            encode(name, item, into, depth + 1)
    elif isinstance(value, Mapping):
        into.add(map=Datum.Keys(keys=[_values.text(f"a key in {name!r}", key) for key in value]))
        for item in value.values():
            encode(name, item, into, depth + 1)
    elif _values._is_numpy(value):
        encode(name, value.tolist(), into, depth)
    else:
        wanted = "None, a bool, int, float, str or bytes, or a list or dict of those"
        raise _values.refusal(f"a value in the parameter {name!r}", value, wanted)


def decode(data: Iterator[Datum], count: int) -> list[Any]:
    """Takes the data of so many values."""
    # A field is empty unless it is the datum's kind. Asking for the kind takes twice as long.
    return [
        head.text or head.real or head.integer or _decode_by_kind(head, data)
        for head in islice(data, count)
    ]


def _decode_by_kind(head: Datum, rest: Iterator[Datum]) -> Any:
    kind = head.WhichOneof("kind")
    if kind == "list":
        return decode(rest, head.list)
    if kind == "map":
        return dict(zip(head.map.keys, decode(rest, len(head.map.keys)), strict=True))
    if kind == "entity":
        return _values.decode_entity(head.entity, content=False)
    if kind == "link":
        return _values.decode_link(head.link)
    if kind == "path":
        parts = decode(rest, 2 * head.path + 1)
        return Path(parts[0::2], parts[1::2])
    return getattr(head, kind) if kind else None
