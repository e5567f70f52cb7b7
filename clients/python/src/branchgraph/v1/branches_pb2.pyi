from branchgraph.v1 import changes_pb2 as _changes_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AlterBranchRequest(_message.Message):
    __slots__ = ["name", "request_id", "ticket", "ttl_millis", "writers"]
    class Writers(_message.Message):
        __slots__ = ["users"]
        USERS_FIELD_NUMBER: _ClassVar[int]
        users: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, users: _Optional[_Iterable[str]] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    name: str
    request_id: int
    ticket: _changes_pb2.Ticket
    ttl_millis: int
    writers: AlterBranchRequest.Writers
    def __init__(self, name: _Optional[str] = ..., ttl_millis: _Optional[int] = ..., writers: _Optional[_Union[AlterBranchRequest.Writers, _Mapping]] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class BranchInfo(_message.Message):
    __slots__ = ["best_node", "expires_unix_millis", "forked_at", "generation", "id", "labels", "loading", "mirror", "name", "owner", "parent", "parent_id", "partners", "ref", "retention_millis", "unconfirmed", "writers"]
    class LabelsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    BEST_NODE_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FORKED_AT_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    LOADING_FIELD_NUMBER: _ClassVar[int]
    MIRROR_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    PARENT_ID_FIELD_NUMBER: _ClassVar[int]
    PARTNERS_FIELD_NUMBER: _ClassVar[int]
    REF_FIELD_NUMBER: _ClassVar[int]
    RETENTION_MILLIS_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    best_node: str
    expires_unix_millis: int
    forked_at: int
    generation: int
    id: int
    labels: _containers.ScalarMap[str, str]
    loading: bool
    mirror: bool
    name: str
    owner: str
    parent: str
    parent_id: int
    partners: _containers.RepeatedScalarFieldContainer[str]
    ref: str
    retention_millis: int
    unconfirmed: bool
    writers: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., parent: _Optional[str] = ..., forked_at: _Optional[int] = ..., mirror: bool = ..., best_node: _Optional[str] = ..., partners: _Optional[_Iterable[str]] = ..., writers: _Optional[_Iterable[str]] = ..., expires_unix_millis: _Optional[int] = ..., parent_id: _Optional[int] = ..., generation: _Optional[int] = ..., ref: _Optional[str] = ..., owner: _Optional[str] = ..., unconfirmed: bool = ..., retention_millis: _Optional[int] = ..., loading: bool = ..., labels: _Optional[_Mapping[str, str]] = ...) -> None: ...

class BranchList(_message.Message):
    __slots__ = ["branches", "cursor"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedCompositeFieldContainer[BranchInfo]
    cursor: str
    def __init__(self, branches: _Optional[_Iterable[_Union[BranchInfo, _Mapping]]] = ..., cursor: _Optional[str] = ...) -> None: ...

class BranchName(_message.Message):
    __slots__ = ["name", "request_id", "ticket"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    name: str
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, name: _Optional[str] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class BranchUsage(_message.Message):
    __slots__ = ["bytes", "commits", "commits_per_second", "last_write_unix_millis", "name", "owner", "partial"]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    COMMITS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    LAST_WRITE_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    commits: int
    commits_per_second: float
    last_write_unix_millis: int
    name: str
    owner: str
    partial: bool
    def __init__(self, name: _Optional[str] = ..., owner: _Optional[str] = ..., bytes: _Optional[int] = ..., commits_per_second: _Optional[float] = ..., last_write_unix_millis: _Optional[int] = ..., partial: bool = ..., commits: _Optional[int] = ...) -> None: ...

class DeleteBranchesRequest(_message.Message):
    __slots__ = ["names", "request_id", "skip_refused", "ticket"]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SKIP_REFUSED_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    request_id: int
    skip_refused: bool
    ticket: _changes_pb2.Ticket
    def __init__(self, names: _Optional[_Iterable[str]] = ..., skip_refused: bool = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class DeletedBranches(_message.Message):
    __slots__ = ["count", "refused"]
    class RefusedEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    COUNT_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    count: int
    refused: _containers.ScalarMap[str, str]
    def __init__(self, count: _Optional[int] = ..., refused: _Optional[_Mapping[str, str]] = ...) -> None: ...

class FindStampRequest(_message.Message):
    __slots__ = ["branch", "when"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    WHEN_FIELD_NUMBER: _ClassVar[int]
    branch: str
    when: str
    def __init__(self, branch: _Optional[str] = ..., when: _Optional[str] = ...) -> None: ...

class ForkRequest(_message.Message):
    __slots__ = ["allow_clock_leap", "at", "labels", "names", "parent", "parent_generation", "request_id", "ticket", "ttl_millis"]
    class LabelsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: LabelSet
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[LabelSet, _Mapping]] = ...) -> None: ...
    ALLOW_CLOCK_LEAP_FIELD_NUMBER: _ClassVar[int]
    AT_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    PARENT_GENERATION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    allow_clock_leap: bool
    at: int
    labels: _containers.MessageMap[str, LabelSet]
    names: _containers.RepeatedScalarFieldContainer[str]
    parent: int
    parent_generation: int
    request_id: int
    ticket: _changes_pb2.Ticket
    ttl_millis: int
    def __init__(self, parent: _Optional[int] = ..., names: _Optional[_Iterable[str]] = ..., at: _Optional[int] = ..., ttl_millis: _Optional[int] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ..., parent_generation: _Optional[int] = ..., allow_clock_leap: bool = ..., labels: _Optional[_Mapping[str, LabelSet]] = ...) -> None: ...

class LabelSet(_message.Message):
    __slots__ = ["labels"]
    class LabelsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    LABELS_FIELD_NUMBER: _ClassVar[int]
    labels: _containers.ScalarMap[str, str]
    def __init__(self, labels: _Optional[_Mapping[str, str]] = ...) -> None: ...

class ListBranchesRequest(_message.Message):
    __slots__ = ["cursor", "only_loading", "with_labels"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ONLY_LOADING_FIELD_NUMBER: _ClassVar[int]
    WITH_LABELS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    only_loading: bool
    with_labels: bool
    def __init__(self, cursor: _Optional[str] = ..., only_loading: bool = ..., with_labels: bool = ...) -> None: ...

class PrepareRequest(_message.Message):
    __slots__ = ["incoming", "name", "outgoing"]
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    OUTGOING_FIELD_NUMBER: _ClassVar[int]
    incoming: bool
    name: str
    outgoing: bool
    def __init__(self, name: _Optional[str] = ..., incoming: bool = ..., outgoing: bool = ...) -> None: ...

class PrepareState(_message.Message):
    __slots__ = ["cold_nodes", "parts", "problems", "under_way"]
    COLD_NODES_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    UNDER_WAY_FIELD_NUMBER: _ClassVar[int]
    cold_nodes: int
    parts: int
    problems: _containers.RepeatedScalarFieldContainer[str]
    under_way: bool
    def __init__(self, under_way: bool = ..., parts: _Optional[int] = ..., problems: _Optional[_Iterable[str]] = ..., cold_nodes: _Optional[int] = ...) -> None: ...

class SetLabelsRequest(_message.Message):
    __slots__ = ["branch", "remove", "request_id", "set", "ticket"]
    class SetEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    branch: str
    remove: _containers.RepeatedScalarFieldContainer[str]
    request_id: int
    set: _containers.ScalarMap[str, str]
    ticket: _changes_pb2.Ticket
    def __init__(self, branch: _Optional[str] = ..., set: _Optional[_Mapping[str, str]] = ..., remove: _Optional[_Iterable[str]] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class Tag(_message.Message):
    __slots__ = ["branch", "name", "request_id", "stamp", "ticket"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    branch: str
    name: str
    request_id: int
    stamp: int
    ticket: _changes_pb2.Ticket
    def __init__(self, branch: _Optional[str] = ..., name: _Optional[str] = ..., stamp: _Optional[int] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class TagList(_message.Message):
    __slots__ = ["tags"]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    tags: _containers.RepeatedCompositeFieldContainer[Tag]
    def __init__(self, tags: _Optional[_Iterable[_Union[Tag, _Mapping]]] = ...) -> None: ...

class UsageList(_message.Message):
    __slots__ = ["branches", "cursor"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedCompositeFieldContainer[BranchUsage]
    cursor: str
    def __init__(self, branches: _Optional[_Iterable[_Union[BranchUsage, _Mapping]]] = ..., cursor: _Optional[str] = ...) -> None: ...
