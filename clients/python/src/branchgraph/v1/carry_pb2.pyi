from branchgraph.v1 import compare_pb2 as _compare_pb2
from branchgraph.v1 import sync_pb2 as _sync_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Carried(_message.Message):
    __slots__ = ["applied", "calls_max", "cutting_millis", "delivering_millis", "leader", "obstacle", "reached", "sent"]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    CALLS_MAX_FIELD_NUMBER: _ClassVar[int]
    CUTTING_MILLIS_FIELD_NUMBER: _ClassVar[int]
    DELIVERING_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    REACHED_FIELD_NUMBER: _ClassVar[int]
    SENT_FIELD_NUMBER: _ClassVar[int]
    applied: _sync_pb2.ApplyResult
    calls_max: int
    cutting_millis: int
    delivering_millis: int
    leader: str
    obstacle: str
    reached: bool
    sent: _containers.RepeatedCompositeFieldContainer[CarriedChunk]
    def __init__(self, obstacle: _Optional[str] = ..., sent: _Optional[_Iterable[_Union[CarriedChunk, _Mapping]]] = ..., applied: _Optional[_Union[_sync_pb2.ApplyResult, _Mapping]] = ..., calls_max: _Optional[int] = ..., reached: bool = ..., leader: _Optional[str] = ..., cutting_millis: _Optional[int] = ..., delivering_millis: _Optional[int] = ...) -> None: ...

class CarriedChunk(_message.Message):
    __slots__ = ["bytes", "key", "records", "rest"]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    key: str
    records: int
    rest: _compare_pb2.Range
    def __init__(self, records: _Optional[int] = ..., bytes: _Optional[int] = ..., rest: _Optional[_Union[_compare_pb2.Range, _Mapping]] = ..., key: _Optional[str] = ...) -> None: ...

class FetchChunksRequest(_message.Message):
    __slots__ = ["apply", "chunks", "repository"]
    APPLY_FIELD_NUMBER: _ClassVar[int]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    REPOSITORY_FIELD_NUMBER: _ClassVar[int]
    apply: _sync_pb2.ApplyRequest
    chunks: _containers.RepeatedCompositeFieldContainer[CarriedChunk]
    repository: RepositoryAccess
    def __init__(self, repository: _Optional[_Union[RepositoryAccess, _Mapping]] = ..., chunks: _Optional[_Iterable[_Union[CarriedChunk, _Mapping]]] = ..., apply: _Optional[_Union[_sync_pb2.ApplyRequest, _Mapping]] = ...) -> None: ...

class PartnerAccess(_message.Message):
    __slots__ = ["ca", "nodes", "token"]
    CA_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    ca: str
    nodes: _containers.RepeatedScalarFieldContainer[str]
    token: str
    def __init__(self, nodes: _Optional[_Iterable[str]] = ..., token: _Optional[str] = ..., ca: _Optional[str] = ...) -> None: ...

class RepositoryAccess(_message.Message):
    __slots__ = ["access_key", "endpoint", "location", "region", "secret_key", "session_token"]
    ACCESS_KEY_FIELD_NUMBER: _ClassVar[int]
    ENDPOINT_FIELD_NUMBER: _ClassVar[int]
    LOCATION_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    SECRET_KEY_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    access_key: str
    endpoint: str
    location: str
    region: str
    secret_key: str
    session_token: str
    def __init__(self, location: _Optional[str] = ..., endpoint: _Optional[str] = ..., region: _Optional[str] = ..., access_key: _Optional[str] = ..., secret_key: _Optional[str] = ..., session_token: _Optional[str] = ...) -> None: ...

class SendChunksRequest(_message.Message):
    __slots__ = ["cut", "gateway", "origin", "partner", "pass_key", "repository"]
    CUT_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    PARTNER_FIELD_NUMBER: _ClassVar[int]
    PASS_KEY_FIELD_NUMBER: _ClassVar[int]
    REPOSITORY_FIELD_NUMBER: _ClassVar[int]
    cut: _sync_pb2.CutRequest
    gateway: str
    origin: _sync_pb2.Origin
    partner: PartnerAccess
    pass_key: str
    repository: RepositoryAccess
    def __init__(self, cut: _Optional[_Union[_sync_pb2.CutRequest, _Mapping]] = ..., partner: _Optional[_Union[PartnerAccess, _Mapping]] = ..., repository: _Optional[_Union[RepositoryAccess, _Mapping]] = ..., origin: _Optional[_Union[_sync_pb2.Origin, _Mapping]] = ..., pass_key: _Optional[str] = ..., gateway: _Optional[str] = ...) -> None: ...
