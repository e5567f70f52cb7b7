from branchgraph.v1 import graph_pb2 as _graph_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AddRowsRequest(_message.Message):
    __slots__ = ["name", "rows"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    name: LoadName
    rows: bytes
    def __init__(self, name: _Optional[_Union[LoadName, _Mapping]] = ..., rows: _Optional[bytes] = ...) -> None: ...

class BeginLoadRequest(_message.Message):
    __slots__ = ["anew", "message", "name", "short_lease"]
    ANEW_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SHORT_LEASE_FIELD_NUMBER: _ClassVar[int]
    anew: bool
    message: str
    name: LoadName
    short_lease: bool
    def __init__(self, name: _Optional[_Union[LoadName, _Mapping]] = ..., message: _Optional[str] = ..., anew: bool = ..., short_lease: bool = ...) -> None: ...

class EndLoadRequest(_message.Message):
    __slots__ = ["entities", "links", "name", "undo"]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    UNDO_FIELD_NUMBER: _ClassVar[int]
    entities: int
    links: int
    name: LoadName
    undo: bool
    def __init__(self, name: _Optional[_Union[LoadName, _Mapping]] = ..., entities: _Optional[int] = ..., links: _Optional[int] = ..., undo: bool = ...) -> None: ...

class LoadName(_message.Message):
    __slots__ = ["branch", "job", "stamp"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    branch: str
    job: str
    stamp: int
    def __init__(self, branch: _Optional[str] = ..., job: _Optional[str] = ..., stamp: _Optional[int] = ...) -> None: ...

class LoadRefusal(_message.Message):
    __slots__ = ["branch_in_use", "given_up", "interrupted", "message", "miscounted", "missing_ids", "over_quota", "repeated_id", "repeated_link"]
    BRANCH_IN_USE_FIELD_NUMBER: _ClassVar[int]
    GIVEN_UP_FIELD_NUMBER: _ClassVar[int]
    INTERRUPTED_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    MISCOUNTED_FIELD_NUMBER: _ClassVar[int]
    MISSING_IDS_FIELD_NUMBER: _ClassVar[int]
    OVER_QUOTA_FIELD_NUMBER: _ClassVar[int]
    REPEATED_ID_FIELD_NUMBER: _ClassVar[int]
    REPEATED_LINK_FIELD_NUMBER: _ClassVar[int]
    branch_in_use: bool
    given_up: bool
    interrupted: bool
    message: str
    miscounted: bool
    missing_ids: _containers.RepeatedScalarFieldContainer[str]
    over_quota: bool
    repeated_id: str
    repeated_link: _graph_pb2.Link
    def __init__(self, message: _Optional[str] = ..., branch_in_use: bool = ..., missing_ids: _Optional[_Iterable[str]] = ..., repeated_id: _Optional[str] = ..., repeated_link: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ..., miscounted: bool = ..., interrupted: bool = ..., given_up: bool = ..., over_quota: bool = ...) -> None: ...

class LoadRows(_message.Message):
    __slots__ = ["entities", "incoming", "outgoing"]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    OUTGOING_FIELD_NUMBER: _ClassVar[int]
    entities: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Entity]
    incoming: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    outgoing: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    def __init__(self, entities: _Optional[_Iterable[_Union[_graph_pb2.Entity, _Mapping]]] = ..., outgoing: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ..., incoming: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ...) -> None: ...

class LoadState(_message.Message):
    __slots__ = ["phase", "refusal", "stamp"]
    class Phase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CHECKING: LoadState.Phase
    COMMITTED: LoadState.Phase
    COMMITTING: LoadState.Phase
    OPEN: LoadState.Phase
    OPENING: LoadState.Phase
    PHASE_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNDOING: LoadState.Phase
    UNDONE: LoadState.Phase
    UNSUPPORTED: LoadState.Phase
    phase: LoadState.Phase
    refusal: LoadRefusal
    stamp: int
    def __init__(self, phase: _Optional[_Union[LoadState.Phase, str]] = ..., stamp: _Optional[int] = ..., refusal: _Optional[_Union[LoadRefusal, _Mapping]] = ...) -> None: ...
