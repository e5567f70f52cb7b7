from branchgraph.v1 import changes_pb2 as _changes_pb2
from branchgraph.v1 import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FinishUpgradeRequest(_message.Message):
    __slots__ = ["version"]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class ListQuotasRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class QuotaList(_message.Message):
    __slots__ = ["quotas"]
    QUOTAS_FIELD_NUMBER: _ClassVar[int]
    quotas: _containers.RepeatedCompositeFieldContainer[UserQuota]
    def __init__(self, quotas: _Optional[_Iterable[_Union[UserQuota, _Mapping]]] = ...) -> None: ...

class SetQuotaRequest(_message.Message):
    __slots__ = ["branches", "bytes", "request_id", "ticket", "user"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    branches: int
    bytes: int
    request_id: int
    ticket: _changes_pb2.Ticket
    user: str
    def __init__(self, user: _Optional[str] = ..., branches: _Optional[int] = ..., bytes: _Optional[int] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class SetRetentionRequest(_message.Message):
    __slots__ = ["branch", "millis", "request_id", "ticket"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    MILLIS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    branch: str
    millis: int
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, branch: _Optional[str] = ..., millis: _Optional[int] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class UpgradeResult(_message.Message):
    __slots__ = ["version"]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class UserQuota(_message.Message):
    __slots__ = ["branches", "branches_used", "bytes", "bytes_used", "user"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_USED_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    BYTES_USED_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    branches: int
    branches_used: int
    bytes: int
    bytes_used: int
    user: str
    def __init__(self, user: _Optional[str] = ..., branches: _Optional[int] = ..., bytes: _Optional[int] = ..., branches_used: _Optional[int] = ..., bytes_used: _Optional[int] = ...) -> None: ...
