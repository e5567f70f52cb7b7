from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Activity(_message.Message):
    __slots__ = ["began_unix_millis", "branch", "id", "node", "operation", "query", "seconds", "user"]
    BEGAN_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    SECONDS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    began_unix_millis: int
    branch: str
    id: str
    node: str
    operation: str
    query: str
    seconds: float
    user: str
    def __init__(self, id: _Optional[str] = ..., user: _Optional[str] = ..., node: _Optional[str] = ..., branch: _Optional[str] = ..., operation: _Optional[str] = ..., query: _Optional[str] = ..., seconds: _Optional[float] = ..., began_unix_millis: _Optional[int] = ...) -> None: ...

class ActivityReport(_message.Message):
    __slots__ = ["activities", "silent", "total"]
    ACTIVITIES_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    activities: _containers.RepeatedCompositeFieldContainer[Activity]
    silent: _containers.RepeatedScalarFieldContainer[str]
    total: int
    def __init__(self, activities: _Optional[_Iterable[_Union[Activity, _Mapping]]] = ..., silent: _Optional[_Iterable[str]] = ..., total: _Optional[int] = ...) -> None: ...

class ActivityRequest(_message.Message):
    __slots__ = ["id", "user"]
    ID_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    id: str
    user: str
    def __init__(self, user: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class UsageReport(_message.Message):
    __slots__ = ["narrowed", "silent", "slowest", "started", "users"]
    NARROWED_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_FIELD_NUMBER: _ClassVar[int]
    STARTED_FIELD_NUMBER: _ClassVar[int]
    USERS_FIELD_NUMBER: _ClassVar[int]
    narrowed: bool
    silent: _containers.RepeatedScalarFieldContainer[str]
    slowest: _containers.RepeatedCompositeFieldContainer[Activity]
    started: _containers.RepeatedScalarFieldContainer[str]
    users: _containers.RepeatedCompositeFieldContainer[UserUsage]
    def __init__(self, users: _Optional[_Iterable[_Union[UserUsage, _Mapping]]] = ..., slowest: _Optional[_Iterable[_Union[Activity, _Mapping]]] = ..., silent: _Optional[_Iterable[str]] = ..., started: _Optional[_Iterable[str]] = ..., narrowed: bool = ...) -> None: ...

class UsageRequest(_message.Message):
    __slots__ = ["millis", "operation", "until_millis", "user"]
    MILLIS_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    UNTIL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    millis: int
    operation: str
    until_millis: int
    user: str
    def __init__(self, millis: _Optional[int] = ..., user: _Optional[str] = ..., operation: _Optional[str] = ..., until_millis: _Optional[int] = ...) -> None: ...

class UserUsage(_message.Message):
    __slots__ = ["bytes", "commits", "cpu_seconds", "reads", "user"]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    CPU_SECONDS_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    commits: int
    cpu_seconds: float
    reads: int
    user: str
    def __init__(self, user: _Optional[str] = ..., cpu_seconds: _Optional[float] = ..., reads: _Optional[int] = ..., commits: _Optional[int] = ..., bytes: _Optional[int] = ...) -> None: ...
