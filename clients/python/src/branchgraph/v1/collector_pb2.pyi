from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CollectionStatus(_message.Message):
    __slots__ = ["coordinator", "horizon_unix_millis", "last", "recent", "running"]
    COORDINATOR_FIELD_NUMBER: _ClassVar[int]
    HORIZON_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    RECENT_FIELD_NUMBER: _ClassVar[int]
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    coordinator: str
    horizon_unix_millis: int
    last: Pass
    recent: _containers.RepeatedCompositeFieldContainer[Pass]
    running: Pass
    def __init__(self, running: _Optional[_Union[Pass, _Mapping]] = ..., last: _Optional[_Union[Pass, _Mapping]] = ..., horizon_unix_millis: _Optional[int] = ..., coordinator: _Optional[str] = ..., recent: _Optional[_Iterable[_Union[Pass, _Mapping]]] = ...) -> None: ...

class GarbageEntity(_message.Message):
    __slots__ = ["branch", "id"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    branch: str
    id: str
    def __init__(self, branch: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class GetCollectionRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class Pass(_message.Message):
    __slots__ = ["branches", "branches_swept", "collected", "deferred", "dry_run", "entities", "garbage", "links", "mark_seconds", "marking_nodes", "node", "not_yet_due", "phase", "problem", "removals", "rescued", "seconds", "started_unix_millis", "steps", "unreachable", "workers"]
    class Phase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_SWEPT_FIELD_NUMBER: _ClassVar[int]
    COLLECTED_FIELD_NUMBER: _ClassVar[int]
    DEFERRED_FIELD_NUMBER: _ClassVar[int]
    DONE: Pass.Phase
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    GARBAGE_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    MARKING: Pass.Phase
    MARKING_NODES_FIELD_NUMBER: _ClassVar[int]
    MARK_SECONDS_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    NOT_YET_DUE_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    PRUNING: Pass.Phase
    QUEUED: Pass.Phase
    REMOVALS_FIELD_NUMBER: _ClassVar[int]
    RESCUED_FIELD_NUMBER: _ClassVar[int]
    SCANNING: Pass.Phase
    SECONDS_FIELD_NUMBER: _ClassVar[int]
    STARTED_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    SWEEPING: Pass.Phase
    UNREACHABLE_FIELD_NUMBER: _ClassVar[int]
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    branches: int
    branches_swept: int
    collected: int
    deferred: int
    dry_run: bool
    entities: int
    garbage: _containers.RepeatedCompositeFieldContainer[GarbageEntity]
    links: int
    mark_seconds: float
    marking_nodes: _containers.RepeatedScalarFieldContainer[str]
    node: str
    not_yet_due: int
    phase: Pass.Phase
    problem: str
    removals: _containers.RepeatedCompositeFieldContainer[Removal]
    rescued: int
    seconds: float
    started_unix_millis: int
    steps: _containers.RepeatedCompositeFieldContainer[PassStep]
    unreachable: _containers.RepeatedCompositeFieldContainer[GarbageEntity]
    workers: int
    def __init__(self, phase: _Optional[_Union[Pass.Phase, str]] = ..., dry_run: bool = ..., started_unix_millis: _Optional[int] = ..., seconds: _Optional[float] = ..., mark_seconds: _Optional[float] = ..., entities: _Optional[int] = ..., links: _Optional[int] = ..., workers: _Optional[int] = ..., branches: _Optional[int] = ..., branches_swept: _Optional[int] = ..., collected: _Optional[int] = ..., deferred: _Optional[int] = ..., rescued: _Optional[int] = ..., garbage: _Optional[_Iterable[_Union[GarbageEntity, _Mapping]]] = ..., problem: _Optional[str] = ..., node: _Optional[str] = ..., not_yet_due: _Optional[int] = ..., unreachable: _Optional[_Iterable[_Union[GarbageEntity, _Mapping]]] = ..., removals: _Optional[_Iterable[_Union[Removal, _Mapping]]] = ..., steps: _Optional[_Iterable[_Union[PassStep, _Mapping]]] = ..., marking_nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class PassStep(_message.Message):
    __slots__ = ["name", "seconds"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SECONDS_FIELD_NUMBER: _ClassVar[int]
    name: str
    seconds: float
    def __init__(self, name: _Optional[str] = ..., seconds: _Optional[float] = ...) -> None: ...

class Removal(_message.Message):
    __slots__ = ["branch", "entities", "ids", "stamp_before"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    STAMP_BEFORE_FIELD_NUMBER: _ClassVar[int]
    branch: str
    entities: int
    ids: _containers.RepeatedScalarFieldContainer[str]
    stamp_before: int
    def __init__(self, branch: _Optional[str] = ..., entities: _Optional[int] = ..., stamp_before: _Optional[int] = ..., ids: _Optional[_Iterable[str]] = ...) -> None: ...

class RunPassRequest(_message.Message):
    __slots__ = ["dry_run", "node", "request_id"]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    dry_run: bool
    node: str
    request_id: int
    def __init__(self, request_id: _Optional[int] = ..., dry_run: bool = ..., node: _Optional[str] = ...) -> None: ...
