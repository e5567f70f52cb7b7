from branchgraph.v1 import changes_pb2 as _changes_pb2
from branchgraph.v1 import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class IndexChange(_message.Message):
    __slots__ = ["branch", "drops", "generation", "lenient", "name", "props", "request_id", "ticket", "type"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    DROPS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    LENIENT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    branch: int
    drops: bool
    generation: int
    lenient: bool
    name: str
    props: _containers.RepeatedScalarFieldContainer[str]
    request_id: int
    ticket: _changes_pb2.Ticket
    type: str
    def __init__(self, branch: _Optional[int] = ..., generation: _Optional[int] = ..., name: _Optional[str] = ..., drops: bool = ..., type: _Optional[str] = ..., props: _Optional[_Iterable[str]] = ..., lenient: bool = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...
