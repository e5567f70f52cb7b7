from branchgraph.v1 import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class LostNode(_message.Message):
    __slots__ = ["node", "others"]
    NODE_FIELD_NUMBER: _ClassVar[int]
    OTHERS_FIELD_NUMBER: _ClassVar[int]
    node: str
    others: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, node: _Optional[str] = ..., others: _Optional[_Iterable[str]] = ...) -> None: ...

class LostNodeReply(_message.Message):
    __slots__ = ["others_running", "quarantined", "released", "revived", "running", "unreached"]
    OTHERS_RUNNING_FIELD_NUMBER: _ClassVar[int]
    QUARANTINED_FIELD_NUMBER: _ClassVar[int]
    RELEASED_FIELD_NUMBER: _ClassVar[int]
    REVIVED_FIELD_NUMBER: _ClassVar[int]
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    UNREACHED_FIELD_NUMBER: _ClassVar[int]
    others_running: _containers.RepeatedScalarFieldContainer[str]
    quarantined: _containers.RepeatedScalarFieldContainer[str]
    released: int
    revived: _cluster_pb2.RevivalList
    running: bool
    unreached: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, released: _Optional[int] = ..., running: bool = ..., unreached: _Optional[_Iterable[str]] = ..., quarantined: _Optional[_Iterable[str]] = ..., others_running: _Optional[_Iterable[str]] = ..., revived: _Optional[_Union[_cluster_pb2.RevivalList, _Mapping]] = ...) -> None: ...
