from branchgraph.v1 import compare_pb2 as _compare_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CommitRange(_message.Message):
    __slots__ = ["after", "first", "last"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    after: int
    first: int
    last: int
    def __init__(self, first: _Optional[int] = ..., after: _Optional[int] = ..., last: _Optional[int] = ...) -> None: ...

class FindBasesRequest(_message.Message):
    __slots__ = ["source", "target"]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    source: _compare_pb2.Snapshot
    target: _compare_pb2.Snapshot
    def __init__(self, source: _Optional[_Union[_compare_pb2.Snapshot, _Mapping]] = ..., target: _Optional[_Union[_compare_pb2.Snapshot, _Mapping]] = ...) -> None: ...

class MergeBases(_message.Message):
    __slots__ = ["bases"]
    BASES_FIELD_NUMBER: _ClassVar[int]
    bases: _containers.RepeatedCompositeFieldContainer[_compare_pb2.Snapshot]
    def __init__(self, bases: _Optional[_Iterable[_Union[_compare_pb2.Snapshot, _Mapping]]] = ...) -> None: ...

class MergeConflict(_message.Message):
    __slots__ = ["base", "id", "kind", "name", "source", "target"]
    BASE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    base: str
    id: str
    kind: str
    name: str
    source: str
    target: str
    def __init__(self, kind: _Optional[str] = ..., id: _Optional[str] = ..., name: _Optional[str] = ..., base: _Optional[str] = ..., source: _Optional[str] = ..., target: _Optional[str] = ...) -> None: ...

class MergeProgress(_message.Message):
    __slots__ = ["phase", "share"]
    class Phase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COMPARING: MergeProgress.Phase
    PHASE_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    WAITING: MergeProgress.Phase
    WRITING: MergeProgress.Phase
    phase: MergeProgress.Phase
    share: float
    def __init__(self, phase: _Optional[_Union[MergeProgress.Phase, str]] = ..., share: _Optional[float] = ...) -> None: ...

class MergeRequest(_message.Message):
    __slots__ = ["allow_unrelated", "begun_in", "dry_run", "from_fork_point", "message", "only", "pick", "piece_records", "prefer", "rebase_at", "request_id", "reset_to", "revert", "revert_all", "source", "takes_refusal", "target"]
    class Side(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ALLOW_UNRELATED_FIELD_NUMBER: _ClassVar[int]
    BEGUN_IN_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    FROM_FORK_POINT_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NEITHER: MergeRequest.Side
    ONLY_FIELD_NUMBER: _ClassVar[int]
    PICK_FIELD_NUMBER: _ClassVar[int]
    PIECE_RECORDS_FIELD_NUMBER: _ClassVar[int]
    PREFER_FIELD_NUMBER: _ClassVar[int]
    REBASE_AT_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RESET_TO_FIELD_NUMBER: _ClassVar[int]
    REVERT_ALL_FIELD_NUMBER: _ClassVar[int]
    REVERT_FIELD_NUMBER: _ClassVar[int]
    SOURCE: MergeRequest.Side
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TAKES_REFUSAL_FIELD_NUMBER: _ClassVar[int]
    TARGET: MergeRequest.Side
    TARGET_FIELD_NUMBER: _ClassVar[int]
    allow_unrelated: bool
    begun_in: int
    dry_run: bool
    from_fork_point: bool
    message: str
    only: _compare_pb2.Selection
    pick: CommitRange
    piece_records: int
    prefer: MergeRequest.Side
    rebase_at: int
    request_id: int
    reset_to: int
    revert: CommitRange
    revert_all: bool
    source: str
    takes_refusal: bool
    target: str
    def __init__(self, source: _Optional[str] = ..., target: _Optional[str] = ..., prefer: _Optional[_Union[MergeRequest.Side, str]] = ..., dry_run: bool = ..., request_id: _Optional[int] = ..., begun_in: _Optional[int] = ..., piece_records: _Optional[int] = ..., from_fork_point: bool = ..., allow_unrelated: bool = ..., only: _Optional[_Union[_compare_pb2.Selection, _Mapping]] = ..., message: _Optional[str] = ..., revert_all: bool = ..., takes_refusal: bool = ..., pick: _Optional[_Union[CommitRange, _Mapping]] = ..., revert: _Optional[_Union[CommitRange, _Mapping]] = ..., reset_to: _Optional[int] = ..., rebase_at: _Optional[int] = ...) -> None: ...

class MergeResult(_message.Message):
    __slots__ = ["conflict_count", "conflicts", "entities", "links", "progress", "rebased", "refusal", "stamp"]
    CONFLICTS_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    REBASED_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    conflict_count: int
    conflicts: _containers.RepeatedCompositeFieldContainer[MergeConflict]
    entities: int
    links: int
    progress: MergeProgress
    rebased: str
    refusal: str
    stamp: int
    def __init__(self, stamp: _Optional[int] = ..., conflicts: _Optional[_Iterable[_Union[MergeConflict, _Mapping]]] = ..., conflict_count: _Optional[int] = ..., entities: _Optional[int] = ..., links: _Optional[int] = ..., progress: _Optional[_Union[MergeProgress, _Mapping]] = ..., rebased: _Optional[str] = ..., refusal: _Optional[str] = ...) -> None: ...
