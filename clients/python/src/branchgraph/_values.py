"""Entities, links and props, between Python and the wire, and the checks of users' arguments."""

import operator
import re
import reprlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from math import ceil, isfinite
from typing import Any

from google.protobuf.internal.containers import RepeatedCompositeFieldContainer

from branchgraph._errors import InvalidArgument
from branchgraph.v1 import graph_pb2

Scalar = bool | int | float | str | bytes
Value = Scalar | list[Scalar]
Props = Mapping[str, Any]
"""Each value is a Value, or None to remove the prop. NumPy's numbers and arrays work too."""

Span = str | float | timedelta
"""A length of time: seconds, a timedelta, or text such as "30d"."""

_UNIT_MILLIS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
INTEGER_MAX = 2**63 - 1
_CONTENT_BYTES_MAX = 16 << 20
# The usual type comes first, since asking an abstract class is slow.
_MAPPINGS = (dict, Mapping)
_ITERABLES = (list, Iterable)
_STRINGS = (str, bytes)


@dataclass(frozen=True, slots=True)
class Entity:
    """An entity as it was read. `content` and `links` are None unless they were asked for.

    `kept` says whether it is a root of its own: see `Transaction.keep`.
    `content_size` is None in the rows of a query.
    """

    id: str
    type: str
    props: dict[str, Any]
    content: bytes | None = None
    kept: bool = False
    links: "list[Link] | None" = None
    content_size: int | None = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class Link:
    """A directed link. Parallel links differ in their key."""

    source: str
    type: str
    target: str
    key: str
    props: dict[str, Any]

    def __hash__(self) -> int:
        return hash((self.source, self.type, self.target, self.key))


def decode_entity(
    entity: graph_pb2.Entity,
    content: bool,
    links: list[Link] | None = None,
    size: int | None = None,
) -> Entity:
    props = decode_props(entity.props)
    data = entity.content if content else None
    return Entity(
        entity.id, entity.type, props, data, entity.kept, links, size if data is None else len(data)
    )


def decode_link(link: graph_pb2.Link) -> Link:
    props = decode_props(link.props) if link.props else {}
    return Link(link.source, link.type, link.target, link.key, props)


def decode_props(props: Sequence[graph_pb2.Prop]) -> dict[str, Any]:
    # Iterating over protobuf's own container ends in an exception, which costs more than a copy.
    return {prop.name: decode_value(prop.value) for prop in props[:]}


def decode_value(value: graph_pb2.Value) -> Any:
    kind = value.WhichOneof("kind")
    if kind == "list":
        return [decode_value(item) for item in value.list.values]
    return getattr(value, kind) if kind else None


def field_encoder(number: int) -> Callable[[bytes], bytes]:
    """Makes an encoded message a field of another, which spares parsing and copying it."""
    tag = number << 3 | 2

    def encode(message: bytes) -> bytes:
        head, size = [tag], len(message)
        while size > 0x7F:
            head.append(size & 0x7F | 0x80)
            size >>= 7
        head.append(size)
        return bytes(head) + message

    return encode


def encode_props(
    props: Props | None, into: "RepeatedCompositeFieldContainer[graph_pb2.Prop]"
) -> None:
    if props is None:
        return
    if not isinstance(props, _MAPPINGS):
        raise refusal("props", props, "a dict")
    for name, value in props.items():
        prop = into.add()
        prop.name = text("a prop's name", name)
        if value is not None:
            encode_value(name, value, prop.value)


def encode_value(name: str, value: Any, into: graph_pb2.Value, in_list: bool = False) -> None:
    if isinstance(value, bool):
        into.flag = value
    elif isinstance(value, int):
        if not -INTEGER_MAX - 1 <= value <= INTEGER_MAX:
            raise InvalidArgument(f"prop {name!r} is beyond 64 bits; store it as text or a float")
        into.integer = value
    elif isinstance(value, float):
        into.real = value
    elif isinstance(value, str):
        into.text = text(name, value)
    elif isinstance(value, bytes | bytearray | memoryview):
        into.data = bytes(value)
    elif isinstance(value, list | tuple) and not in_list:
        into.list.SetInParent()
        for item in value:
            encode_value(name, item, into.list.values.add(), in_list=True)
    elif _is_numpy(value) and not (in_list and value.ndim):
        encode_value(name, value.tolist(), into, in_list)
    else:
        wanted = "a bool, int, float, str, bytes or a flat list of those"
        raise refusal(f"{'an item of ' if in_list else ''}prop {name!r}", value, wanted)


def _is_numpy(value: Any) -> bool:
    """Whether `tolist` gives plain values that mean the same; for a date it would not."""
    dtype = getattr(value, "dtype", None)
    kind = getattr(dtype, "kind", None) if hasattr(value, "tolist") else None
    return kind in ("b", "i", "u", "U", "S", "T", "O") or (
        kind == "f" and value.dtype.itemsize <= 8
    )


def text(what: str, value: object) -> str:
    if not isinstance(value, str):
        raise refusal(what, value, "a str")
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise InvalidArgument(f"{what} holds a lone surrogate; give valid Unicode") from None
    return value


def texts(what: str, values: object) -> list[str]:
    if isinstance(values, _STRINGS) or not isinstance(values, _ITERABLES):
        raise refusal(f"the list of {what.removeprefix('the ')}", values, "a list of str")
    return [text(f"one of {what}", value) for value in values]


def content_bytes(value: object) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise refusal("content", value, "bytes")
    content = bytes(value)
    if len(content) > _CONTENT_BYTES_MAX:
        raise InvalidArgument(
            f"content of {len(content)} bytes is over the 16 MiB limit; write it with Branch.open"
        )
    return content


def whole(what: str, value: Any, least: int, most: int = INTEGER_MAX) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__") or not least <= value <= most:
        raise refusal(what, value, f"an int from {least} to {most}")
    return operator.index(value)


def bound(what: str, value: Any) -> int:
    """One end of a slice, which may be any int."""
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise refusal(what, value, "an int, or None")
    return max(-INTEGER_MAX, min(operator.index(value), INTEGER_MAX))


def seconds(what: str, value: object) -> float:
    span = value.total_seconds() if isinstance(value, timedelta) else value
    if not isinstance(span, int | float) or not (0 < span < 1e12 and isfinite(span)):
        raise refusal(what, value, "a positive number of seconds, or a timedelta")
    return span


def ttl_millis(ttl: float | timedelta | None) -> int:
    return 0 if ttl is None else ceil(seconds("ttl", ttl) * 1000)


def span_millis(what: str, span: Span) -> int:
    if not isinstance(span, str):
        return ceil(seconds(what, span) * 1000)
    parts = re.fullmatch(r"([1-9][0-9]{0,8})(ms|s|m|h|d)", span)
    if parts is None:
        raise refusal(what, span, "a length of time such as '10s', '30m', '24h' or '7d'")
    return int(parts[1]) * _UNIT_MILLIS[parts[2]]


def refusal(what: str, value: object, wanted: str) -> InvalidArgument:
    return InvalidArgument(f"{what} is {reprlib.repr(value)}; give {wanted}")
