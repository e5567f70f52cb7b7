from branchgraph.v1 import graph_pb2 as _graph_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Column(_message.Message):
    __slots__ = ["flags", "integers", "name", "reals", "rows", "texts", "values"]
    FLAGS_FIELD_NUMBER: _ClassVar[int]
    INTEGERS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REALS_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    TEXTS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    flags: bytes
    integers: bytes
    name: str
    reals: bytes
    rows: bytes
    texts: _containers.RepeatedScalarFieldContainer[str]
    values: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Value]
    def __init__(self, name: _Optional[str] = ..., rows: _Optional[bytes] = ..., flags: _Optional[bytes] = ..., integers: _Optional[bytes] = ..., reals: _Optional[bytes] = ..., texts: _Optional[_Iterable[str]] = ..., values: _Optional[_Iterable[_Union[_graph_pb2.Value, _Mapping]]] = ...) -> None: ...

class Frame(_message.Message):
    __slots__ = ["columns", "ids", "keys", "targets", "types"]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    TARGETS_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedCompositeFieldContainer[Column]
    ids: _containers.RepeatedScalarFieldContainer[str]
    keys: _containers.RepeatedScalarFieldContainer[str]
    targets: _containers.RepeatedScalarFieldContainer[str]
    types: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., types: _Optional[_Iterable[str]] = ..., targets: _Optional[_Iterable[str]] = ..., keys: _Optional[_Iterable[str]] = ..., columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ...) -> None: ...

class FramePage(_message.Message):
    __slots__ = ["cursor", "frames", "ids_left"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FRAMES_FIELD_NUMBER: _ClassVar[int]
    IDS_LEFT_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    frames: _containers.RepeatedCompositeFieldContainer[Frame]
    ids_left: int
    def __init__(self, frames: _Optional[_Iterable[_Union[Frame, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., ids_left: _Optional[int] = ...) -> None: ...

class ReadFrame(_message.Message):
    __slots__ = ["cursor", "ids", "links", "only_props", "props", "type"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    ONLY_PROPS_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    ids: _containers.RepeatedScalarFieldContainer[str]
    links: bool
    only_props: bool
    props: _containers.RepeatedScalarFieldContainer[str]
    type: str
    def __init__(self, links: bool = ..., type: _Optional[str] = ..., ids: _Optional[_Iterable[str]] = ..., only_props: bool = ..., props: _Optional[_Iterable[str]] = ..., cursor: _Optional[bytes] = ...) -> None: ...
