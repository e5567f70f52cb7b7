from branchgraph.v1 import compare_pb2 as _compare_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CommitInfo(_message.Message):
    __slots__ = ["after", "author", "before", "changes", "import_began", "import_replaces_all", "merged_authors", "merged_authors_partial", "merged_from", "message", "stamp", "stamp_before", "unix_micros"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    IMPORT_BEGAN_FIELD_NUMBER: _ClassVar[int]
    IMPORT_REPLACES_ALL_FIELD_NUMBER: _ClassVar[int]
    MERGED_AUTHORS_FIELD_NUMBER: _ClassVar[int]
    MERGED_AUTHORS_PARTIAL_FIELD_NUMBER: _ClassVar[int]
    MERGED_FROM_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    STAMP_BEFORE_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNIX_MICROS_FIELD_NUMBER: _ClassVar[int]
    after: _compare_pb2.Snapshot
    author: str
    before: _compare_pb2.Snapshot
    changes: _compare_pb2.DiffPage
    import_began: int
    import_replaces_all: bool
    merged_authors: _containers.RepeatedScalarFieldContainer[str]
    merged_authors_partial: bool
    merged_from: str
    message: str
    stamp: int
    stamp_before: int
    unix_micros: int
    def __init__(self, stamp: _Optional[int] = ..., unix_micros: _Optional[int] = ..., author: _Optional[str] = ..., message: _Optional[str] = ..., stamp_before: _Optional[int] = ..., before: _Optional[_Union[_compare_pb2.Snapshot, _Mapping]] = ..., after: _Optional[_Union[_compare_pb2.Snapshot, _Mapping]] = ..., changes: _Optional[_Union[_compare_pb2.DiffPage, _Mapping]] = ..., import_began: _Optional[int] = ..., import_replaces_all: bool = ..., merged_from: _Optional[str] = ..., merged_authors: _Optional[_Iterable[str]] = ..., merged_authors_partial: bool = ...) -> None: ...

class GetCommitRequest(_message.Message):
    __slots__ = ["branch", "stamp", "takes_snapshots"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    TAKES_SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    branch: str
    stamp: int
    takes_snapshots: bool
    def __init__(self, branch: _Optional[str] = ..., stamp: _Optional[int] = ..., takes_snapshots: bool = ...) -> None: ...

class LogPage(_message.Message):
    __slots__ = ["commits", "earlier_until", "rest"]
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    EARLIER_UNTIL_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    commits: _containers.RepeatedCompositeFieldContainer[CommitInfo]
    earlier_until: int
    rest: LogRequest
    def __init__(self, commits: _Optional[_Iterable[_Union[CommitInfo, _Mapping]]] = ..., rest: _Optional[_Union[LogRequest, _Mapping]] = ..., earlier_until: _Optional[int] = ...) -> None: ...

class LogRequest(_message.Message):
    __slots__ = ["author", "branch", "follow", "id", "limit", "listed_from", "since", "until"]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LISTED_FROM_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    UNTIL_FIELD_NUMBER: _ClassVar[int]
    author: str
    branch: str
    follow: bool
    id: str
    limit: int
    listed_from: int
    since: int
    until: int
    def __init__(self, branch: _Optional[str] = ..., since: _Optional[int] = ..., until: _Optional[int] = ..., author: _Optional[str] = ..., id: _Optional[str] = ..., limit: _Optional[int] = ..., follow: bool = ..., listed_from: _Optional[int] = ...) -> None: ...
