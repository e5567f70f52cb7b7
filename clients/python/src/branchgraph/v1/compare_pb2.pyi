from branchgraph.v1 import files_pb2 as _files_pb2
from branchgraph.v1 import graph_pb2 as _graph_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CheckPage(_message.Message):
    __slots__ = ["damaged_files", "problems", "records", "rest", "unreachable"]
    DAMAGED_FILES_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    UNREACHABLE_FIELD_NUMBER: _ClassVar[int]
    damaged_files: _containers.RepeatedScalarFieldContainer[str]
    problems: _containers.RepeatedScalarFieldContainer[str]
    records: int
    rest: Range
    unreachable: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, problems: _Optional[_Iterable[str]] = ..., unreachable: _Optional[_Iterable[str]] = ..., records: _Optional[int] = ..., rest: _Optional[_Union[Range, _Mapping]] = ..., damaged_files: _Optional[_Iterable[str]] = ...) -> None: ...

class DiffPage(_message.Message):
    __slots__ = ["entities", "hides_chunks", "links", "rest", "returning"]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    HIDES_CHUNKS_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    RETURNING_FIELD_NUMBER: _ClassVar[int]
    entities: _containers.RepeatedCompositeFieldContainer[EntityChange]
    hides_chunks: bool
    links: _containers.RepeatedCompositeFieldContainer[LinkChange]
    rest: Range
    returning: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, entities: _Optional[_Iterable[_Union[EntityChange, _Mapping]]] = ..., links: _Optional[_Iterable[_Union[LinkChange, _Mapping]]] = ..., rest: _Optional[_Union[Range, _Mapping]] = ..., hides_chunks: bool = ..., returning: _Optional[_Iterable[str]] = ...) -> None: ...

class DigestPage(_message.Message):
    __slots__ = ["entities", "high", "links", "low", "rest"]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    HIGH_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    LOW_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    entities: int
    high: int
    links: int
    low: int
    rest: Range
    def __init__(self, high: _Optional[int] = ..., low: _Optional[int] = ..., entities: _Optional[int] = ..., links: _Optional[int] = ..., rest: _Optional[_Union[Range, _Mapping]] = ...) -> None: ...

class EntityChange(_message.Message):
    __slots__ = ["after", "arrays", "before", "id"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    ARRAYS_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    after: EntityState
    arrays: _containers.RepeatedCompositeFieldContainer[_files_pb2.ArrayChange]
    before: EntityState
    id: str
    def __init__(self, id: _Optional[str] = ..., before: _Optional[_Union[EntityState, _Mapping]] = ..., after: _Optional[_Union[EntityState, _Mapping]] = ..., arrays: _Optional[_Iterable[_Union[_files_pb2.ArrayChange, _Mapping]]] = ...) -> None: ...

class EntityState(_message.Message):
    __slots__ = ["content_hash", "content_size", "kept", "props", "summarized", "type"]
    CONTENT_HASH_FIELD_NUMBER: _ClassVar[int]
    CONTENT_SIZE_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    SUMMARIZED_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    content_hash: bytes
    content_size: int
    kept: bool
    props: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Prop]
    summarized: bool
    type: str
    def __init__(self, type: _Optional[str] = ..., props: _Optional[_Iterable[_Union[_graph_pb2.Prop, _Mapping]]] = ..., content_size: _Optional[int] = ..., content_hash: _Optional[bytes] = ..., kept: bool = ..., summarized: bool = ...) -> None: ...

class HistoryRequest(_message.Message):
    __slots__ = ["before", "branch", "id", "limit"]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    before: int
    branch: str
    id: str
    limit: int
    def __init__(self, branch: _Optional[str] = ..., id: _Optional[str] = ..., limit: _Optional[int] = ..., before: _Optional[int] = ...) -> None: ...

class LinkChange(_message.Message):
    __slots__ = ["after", "before"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    after: _graph_pb2.Link
    before: _graph_pb2.Link
    def __init__(self, before: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ..., after: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ...) -> None: ...

class NamedSnapshot(_message.Message):
    __slots__ = ["ancestors", "name", "snapshot"]
    ANCESTORS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    ancestors: _containers.RepeatedCompositeFieldContainer[Snapshot]
    name: str
    snapshot: Snapshot
    def __init__(self, name: _Optional[str] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., ancestors: _Optional[_Iterable[_Union[Snapshot, _Mapping]]] = ...) -> None: ...

class PageRequest(_message.Message):
    __slots__ = ["also_from", "files", "into", "keep", "limit", "only", "range", "returning", "to"]
    ALSO_FROM_FIELD_NUMBER: _ClassVar[int]
    FILES_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    INTO_FIELD_NUMBER: _ClassVar[int]
    KEEP_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ONLY_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    RETURNING_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    also_from: _containers.RepeatedCompositeFieldContainer[Snapshot]
    files: _containers.RepeatedScalarFieldContainer[str]
    into: Snapshot
    keep: int
    limit: int
    only: Selection
    range: Range
    returning: _containers.RepeatedScalarFieldContainer[str]
    to: Snapshot
    def __init__(self, to: _Optional[_Union[Snapshot, _Mapping]] = ..., range: _Optional[_Union[Range, _Mapping]] = ..., limit: _Optional[int] = ..., keep: _Optional[int] = ..., only: _Optional[_Union[Selection, _Mapping]] = ..., also_from: _Optional[_Iterable[_Union[Snapshot, _Mapping]]] = ..., into: _Optional[_Union[Snapshot, _Mapping]] = ..., returning: _Optional[_Iterable[str]] = ..., files: _Optional[_Iterable[str]] = ..., **kwargs) -> None: ...

class Range(_message.Message):
    __slots__ = ["carry", "to"]
    CARRY_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    carry: bytes
    to: bytes
    def __init__(self, to: _Optional[bytes] = ..., carry: _Optional[bytes] = ..., **kwargs) -> None: ...

class Revision(_message.Message):
    __slots__ = ["author", "branch", "change", "folded", "stamp", "unix_micros", "unix_millis"]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    FOLDED_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNIX_MICROS_FIELD_NUMBER: _ClassVar[int]
    UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    author: str
    branch: str
    change: EntityChange
    folded: bool
    stamp: int
    unix_micros: int
    unix_millis: int
    def __init__(self, stamp: _Optional[int] = ..., unix_millis: _Optional[int] = ..., unix_micros: _Optional[int] = ..., branch: _Optional[str] = ..., change: _Optional[_Union[EntityChange, _Mapping]] = ..., author: _Optional[str] = ..., folded: bool = ...) -> None: ...

class Revisions(_message.Message):
    __slots__ = ["more", "revisions"]
    MORE_FIELD_NUMBER: _ClassVar[int]
    REVISIONS_FIELD_NUMBER: _ClassVar[int]
    more: bool
    revisions: _containers.RepeatedCompositeFieldContainer[Revision]
    def __init__(self, revisions: _Optional[_Iterable[_Union[Revision, _Mapping]]] = ..., more: bool = ...) -> None: ...

class Selection(_message.Message):
    __slots__ = ["props", "types"]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    props: _containers.RepeatedScalarFieldContainer[str]
    types: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, types: _Optional[_Iterable[str]] = ..., props: _Optional[_Iterable[str]] = ...) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ["branch", "stamp"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    branch: int
    stamp: int
    def __init__(self, branch: _Optional[int] = ..., stamp: _Optional[int] = ...) -> None: ...

class SnapshotList(_message.Message):
    __slots__ = ["snapshots"]
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    snapshots: _containers.RepeatedCompositeFieldContainer[NamedSnapshot]
    def __init__(self, snapshots: _Optional[_Iterable[_Union[NamedSnapshot, _Mapping]]] = ...) -> None: ...

class SnapshotsRequest(_message.Message):
    __slots__ = ["at", "before_loads", "branches"]
    AT_FIELD_NUMBER: _ClassVar[int]
    BEFORE_LOADS_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    at: int
    before_loads: bool
    branches: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, branches: _Optional[_Iterable[str]] = ..., at: _Optional[int] = ..., before_loads: bool = ...) -> None: ...

class TablePage(_message.Message):
    __slots__ = ["cursor", "rows"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    rows: _containers.RepeatedCompositeFieldContainer[TableRow]
    def __init__(self, rows: _Optional[_Iterable[_Union[TableRow, _Mapping]]] = ..., cursor: _Optional[str] = ...) -> None: ...

class TableRequest(_message.Message):
    __slots__ = ["branches", "cursor", "ids", "props"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedScalarFieldContainer[str]
    cursor: str
    ids: _containers.RepeatedScalarFieldContainer[str]
    props: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, branches: _Optional[_Iterable[str]] = ..., ids: _Optional[_Iterable[str]] = ..., props: _Optional[_Iterable[str]] = ..., cursor: _Optional[str] = ...) -> None: ...

class TableRow(_message.Message):
    __slots__ = ["branch", "found", "id", "props", "stamp"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    branch: str
    found: bool
    id: str
    props: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Prop]
    stamp: int
    def __init__(self, branch: _Optional[str] = ..., stamp: _Optional[int] = ..., id: _Optional[str] = ..., found: bool = ..., props: _Optional[_Iterable[_Union[_graph_pb2.Prop, _Mapping]]] = ...) -> None: ...
