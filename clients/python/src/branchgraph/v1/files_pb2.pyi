from branchgraph.v1 import graph_pb2 as _graph_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ArrayChange(_message.Message):
    __slots__ = ["array", "chunks_removed", "chunks_written"]
    ARRAY_FIELD_NUMBER: _ClassVar[int]
    CHUNKS_REMOVED_FIELD_NUMBER: _ClassVar[int]
    CHUNKS_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    array: str
    chunks_removed: int
    chunks_written: int
    def __init__(self, array: _Optional[str] = ..., chunks_written: _Optional[int] = ..., chunks_removed: _Optional[int] = ...) -> None: ...

class ContentRange(_message.Message):
    __slots__ = ["chunk", "data", "found", "size"]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    chunk: str
    data: bytes
    found: bool
    size: int
    def __init__(self, found: bool = ..., size: _Optional[int] = ..., data: _Optional[bytes] = ..., chunk: _Optional[str] = ...) -> None: ...

class EditChunks(_message.Message):
    __slots__ = ["clear", "id", "prepare", "set"]
    CLEAR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PREPARE_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    clear: str
    id: str
    prepare: PrepareChunks
    set: Slot
    def __init__(self, id: _Optional[str] = ..., prepare: _Optional[_Union[PrepareChunks, _Mapping]] = ..., set: _Optional[_Union[Slot, _Mapping]] = ..., clear: _Optional[str] = ...) -> None: ...

class PrepareChunks(_message.Message):
    __slots__ = ["expected", "type"]
    EXPECTED_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    expected: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Prop]
    type: str
    def __init__(self, type: _Optional[str] = ..., expected: _Optional[_Iterable[_Union[_graph_pb2.Prop, _Mapping]]] = ...) -> None: ...

class ReadContent(_message.Message):
    __slots__ = ["end", "id", "slot", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: int
    id: str
    slot: str
    start: int
    def __init__(self, id: _Optional[str] = ..., slot: _Optional[str] = ..., start: _Optional[int] = ..., end: _Optional[int] = ...) -> None: ...

class Slot(_message.Message):
    __slots__ = ["chunk", "key"]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    chunk: str
    key: str
    def __init__(self, key: _Optional[str] = ..., chunk: _Optional[str] = ...) -> None: ...
