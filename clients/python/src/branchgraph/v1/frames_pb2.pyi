from branchgraph.v1 import graph_pb2 as _graph_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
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
    __slots__ = ["cursor", "dropped", "frames", "ids_left", "inheritance"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    FRAMES_FIELD_NUMBER: _ClassVar[int]
    IDS_LEFT_FIELD_NUMBER: _ClassVar[int]
    INHERITANCE_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    dropped: _containers.RepeatedCompositeFieldContainer[Frame]
    frames: _containers.RepeatedCompositeFieldContainer[Frame]
    ids_left: int
    inheritance: Inheritance
    def __init__(self, frames: _Optional[_Iterable[_Union[Frame, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., ids_left: _Optional[int] = ..., inheritance: _Optional[_Union[Inheritance, _Mapping]] = ..., dropped: _Optional[_Iterable[_Union[Frame, _Mapping]]] = ...) -> None: ...

class Inheritance(_message.Message):
    __slots__ = ["generation", "now", "parent", "revivals", "stamp", "trusted_from"]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    REVIVALS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    TRUSTED_FROM_FIELD_NUMBER: _ClassVar[int]
    generation: int
    now: int
    parent: int
    revivals: int
    stamp: int
    trusted_from: int
    def __init__(self, parent: _Optional[int] = ..., generation: _Optional[int] = ..., stamp: _Optional[int] = ..., now: _Optional[int] = ..., trusted_from: _Optional[int] = ..., revivals: _Optional[int] = ...) -> None: ...

class ReadFrame(_message.Message):
    __slots__ = ["cursor", "ids", "links", "only_props", "part", "props", "type"]
    class Part(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CHANGES: ReadFrame.Part
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    INHERITED: ReadFrame.Part
    LINKS_FIELD_NUMBER: _ClassVar[int]
    ONLY_PROPS_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    WHOLE: ReadFrame.Part
    cursor: bytes
    ids: _containers.RepeatedScalarFieldContainer[str]
    links: bool
    only_props: bool
    part: ReadFrame.Part
    props: _containers.RepeatedScalarFieldContainer[str]
    type: str
    def __init__(self, links: bool = ..., type: _Optional[str] = ..., ids: _Optional[_Iterable[str]] = ..., only_props: bool = ..., props: _Optional[_Iterable[str]] = ..., cursor: _Optional[bytes] = ..., part: _Optional[_Union[ReadFrame.Part, str]] = ...) -> None: ...
