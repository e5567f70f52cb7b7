from branchgraph.v1 import changes_pb2 as _changes_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AcceptBranchesRequest(_message.Message):
    __slots__ = ["branches", "request_id", "ticket"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedScalarFieldContainer[str]
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, branches: _Optional[_Iterable[str]] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class Accepted(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ClusterStatus(_message.Message):
    __slots__ = ["branches", "changes", "cluster_id", "commit_latency", "healthy", "lag_millis", "nodes", "now", "problems", "read_latency", "recent", "replicas", "retention_millis", "shards", "sync_sent_ago_millis", "version"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_LATENCY_FIELD_NUMBER: _ClassVar[int]
    HEALTHY_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    READ_LATENCY_FIELD_NUMBER: _ClassVar[int]
    RECENT_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RETENTION_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SYNC_SENT_AGO_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    branches: int
    changes: int
    cluster_id: str
    commit_latency: Latency
    healthy: bool
    lag_millis: int
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    now: int
    problems: _containers.RepeatedScalarFieldContainer[str]
    read_latency: Latency
    recent: _containers.RepeatedScalarFieldContainer[str]
    replicas: int
    retention_millis: int
    shards: _containers.RepeatedCompositeFieldContainer[ShardStatus]
    sync_sent_ago_millis: int
    version: int
    def __init__(self, healthy: bool = ..., problems: _Optional[_Iterable[str]] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[ShardStatus, _Mapping]]] = ..., cluster_id: _Optional[str] = ..., replicas: _Optional[int] = ..., retention_millis: _Optional[int] = ..., branches: _Optional[int] = ..., lag_millis: _Optional[int] = ..., changes: _Optional[int] = ..., now: _Optional[int] = ..., commit_latency: _Optional[_Union[Latency, _Mapping]] = ..., read_latency: _Optional[_Union[Latency, _Mapping]] = ..., recent: _Optional[_Iterable[str]] = ..., sync_sent_ago_millis: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class DiskUse(_message.Message):
    __slots__ = ["beyond_repair", "damage", "free_bytes", "full", "log_bytes", "low", "reserve_bytes", "set_aside_bytes", "store_bytes", "total_bytes"]
    BEYOND_REPAIR_FIELD_NUMBER: _ClassVar[int]
    DAMAGE_FIELD_NUMBER: _ClassVar[int]
    FREE_BYTES_FIELD_NUMBER: _ClassVar[int]
    FULL_FIELD_NUMBER: _ClassVar[int]
    LOG_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOW_FIELD_NUMBER: _ClassVar[int]
    RESERVE_BYTES_FIELD_NUMBER: _ClassVar[int]
    SET_ASIDE_BYTES_FIELD_NUMBER: _ClassVar[int]
    STORE_BYTES_FIELD_NUMBER: _ClassVar[int]
    TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    beyond_repair: bool
    damage: str
    free_bytes: int
    full: bool
    log_bytes: int
    low: bool
    reserve_bytes: int
    set_aside_bytes: int
    store_bytes: int
    total_bytes: int
    def __init__(self, total_bytes: _Optional[int] = ..., free_bytes: _Optional[int] = ..., reserve_bytes: _Optional[int] = ..., store_bytes: _Optional[int] = ..., log_bytes: _Optional[int] = ..., set_aside_bytes: _Optional[int] = ..., low: bool = ..., full: bool = ..., damage: _Optional[str] = ..., beyond_repair: bool = ...) -> None: ...

class Latency(_message.Message):
    __slots__ = ["p50_millis", "p99_millis", "samples"]
    P50_MILLIS_FIELD_NUMBER: _ClassVar[int]
    P99_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SAMPLES_FIELD_NUMBER: _ClassVar[int]
    p50_millis: float
    p99_millis: float
    samples: int
    def __init__(self, samples: _Optional[int] = ..., p50_millis: _Optional[float] = ..., p99_millis: _Optional[float] = ...) -> None: ...

class MoveRequest(_message.Message):
    __slots__ = ["request_id", "shard", "ticket", "to"]
    FROM_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    shard: int
    ticket: _changes_pb2.Ticket
    to: str
    def __init__(self, shard: _Optional[int] = ..., to: _Optional[str] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ..., **kwargs) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ["address", "bytes", "clock_offset_millis", "commit_latency", "commits_per_second", "disk", "disk_use", "host", "leaders", "name", "newest_version", "overloaded", "peer_address", "read_latency", "reads_per_second", "refusals", "release", "replicas", "state", "trouble", "zone"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    CLOCK_OFFSET_MILLIS_FIELD_NUMBER: _ClassVar[int]
    COMMITS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    COMMIT_LATENCY_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    DISK_USE_FIELD_NUMBER: _ClassVar[int]
    DOWN: NodeStatus.State
    DRAINING: NodeStatus.State
    HOST_FIELD_NUMBER: _ClassVar[int]
    LEADERS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEWEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    READS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    READ_LATENCY_FIELD_NUMBER: _ClassVar[int]
    REFUSALS_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RETIRED: NodeStatus.State
    RETIRING: NodeStatus.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    TROUBLE_FIELD_NUMBER: _ClassVar[int]
    UP: NodeStatus.State
    ZONE_FIELD_NUMBER: _ClassVar[int]
    address: str
    bytes: int
    clock_offset_millis: int
    commit_latency: Latency
    commits_per_second: float
    disk: int
    disk_use: DiskUse
    host: str
    leaders: int
    name: str
    newest_version: int
    overloaded: bool
    peer_address: str
    read_latency: Latency
    reads_per_second: float
    refusals: int
    release: str
    replicas: int
    state: NodeStatus.State
    trouble: _containers.RepeatedScalarFieldContainer[str]
    zone: str
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., peer_address: _Optional[str] = ..., host: _Optional[str] = ..., zone: _Optional[str] = ..., state: _Optional[_Union[NodeStatus.State, str]] = ..., replicas: _Optional[int] = ..., leaders: _Optional[int] = ..., bytes: _Optional[int] = ..., commits_per_second: _Optional[float] = ..., reads_per_second: _Optional[float] = ..., clock_offset_millis: _Optional[int] = ..., commit_latency: _Optional[_Union[Latency, _Mapping]] = ..., read_latency: _Optional[_Union[Latency, _Mapping]] = ..., disk: _Optional[int] = ..., disk_use: _Optional[_Union[DiskUse, _Mapping]] = ..., refusals: _Optional[int] = ..., overloaded: bool = ..., trouble: _Optional[_Iterable[str]] = ..., release: _Optional[str] = ..., newest_version: _Optional[int] = ...) -> None: ...

class QuarantinedBranch(_message.Message):
    __slots__ = ["kept_stamp", "name"]
    KEPT_STAMP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    kept_stamp: int
    name: str
    def __init__(self, name: _Optional[str] = ..., kept_stamp: _Optional[int] = ...) -> None: ...

class RetireRequest(_message.Message):
    __slots__ = ["cancel", "lost", "node", "others", "request_id", "ticket"]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    OTHERS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    cancel: bool
    lost: bool
    node: str
    others: _containers.RepeatedScalarFieldContainer[str]
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, node: _Optional[str] = ..., cancel: bool = ..., others: _Optional[_Iterable[str]] = ..., lost: bool = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class Revival(_message.Message):
    __slots__ = ["branches", "kept_stamp", "kept_unix_millis", "obstacle", "shard", "survivor"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    KEPT_STAMP_FIELD_NUMBER: _ClassVar[int]
    KEPT_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    SURVIVOR_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedScalarFieldContainer[str]
    kept_stamp: int
    kept_unix_millis: int
    obstacle: str
    shard: int
    survivor: str
    def __init__(self, shard: _Optional[int] = ..., survivor: _Optional[str] = ..., obstacle: _Optional[str] = ..., kept_stamp: _Optional[int] = ..., kept_unix_millis: _Optional[int] = ..., branches: _Optional[_Iterable[str]] = ...) -> None: ...

class RevivalList(_message.Message):
    __slots__ = ["quarantined", "revivals", "wait_millis"]
    QUARANTINED_FIELD_NUMBER: _ClassVar[int]
    REVIVALS_FIELD_NUMBER: _ClassVar[int]
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    quarantined: _containers.RepeatedCompositeFieldContainer[QuarantinedBranch]
    revivals: _containers.RepeatedCompositeFieldContainer[Revival]
    wait_millis: int
    def __init__(self, revivals: _Optional[_Iterable[_Union[Revival, _Mapping]]] = ..., quarantined: _Optional[_Iterable[_Union[QuarantinedBranch, _Mapping]]] = ..., wait_millis: _Optional[int] = ...) -> None: ...

class ReviveRequest(_message.Message):
    __slots__ = ["accept_loss", "given_up", "lost", "spared", "switched_off"]
    ACCEPT_LOSS_FIELD_NUMBER: _ClassVar[int]
    GIVEN_UP_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    SPARED_FIELD_NUMBER: _ClassVar[int]
    SWITCHED_OFF_FIELD_NUMBER: _ClassVar[int]
    accept_loss: bool
    given_up: _containers.RepeatedScalarFieldContainer[int]
    lost: _containers.RepeatedScalarFieldContainer[str]
    spared: _containers.RepeatedScalarFieldContainer[int]
    switched_off: bool
    def __init__(self, lost: _Optional[_Iterable[str]] = ..., accept_loss: bool = ..., spared: _Optional[_Iterable[int]] = ..., given_up: _Optional[_Iterable[int]] = ..., switched_off: bool = ...) -> None: ...

class ShardStatus(_message.Message):
    __slots__ = ["behind", "bytes", "change", "commits_per_second", "healthy", "id", "lag_millis", "leader", "reads_per_second", "replicas", "to"]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    COMMITS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    HEALTHY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    READS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    behind: _containers.RepeatedScalarFieldContainer[str]
    bytes: int
    change: str
    commits_per_second: float
    healthy: bool
    id: int
    lag_millis: int
    leader: str
    reads_per_second: float
    replicas: _containers.RepeatedScalarFieldContainer[str]
    to: int
    def __init__(self, id: _Optional[int] = ..., to: _Optional[int] = ..., leader: _Optional[str] = ..., replicas: _Optional[_Iterable[str]] = ..., behind: _Optional[_Iterable[str]] = ..., lag_millis: _Optional[int] = ..., bytes: _Optional[int] = ..., commits_per_second: _Optional[float] = ..., reads_per_second: _Optional[float] = ..., change: _Optional[str] = ..., healthy: bool = ..., **kwargs) -> None: ...

class SplitRequest(_message.Message):
    __slots__ = ["at", "request_id", "shard", "ticket"]
    AT_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    at: int
    request_id: int
    shard: int
    ticket: _changes_pb2.Ticket
    def __init__(self, shard: _Optional[int] = ..., at: _Optional[int] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class StatusQuery(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...
