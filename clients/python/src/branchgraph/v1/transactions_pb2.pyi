from branchgraph.v1 import files_pb2 as _files_pb2
from branchgraph.v1 import frames_pb2 as _frames_pb2
from branchgraph.v1 import graph_pb2 as _graph_pb2
from branchgraph.v1 import query_pb2 as _query_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Begin(_message.Message):
    __slots__ = ["after", "after_cut", "at", "branch", "fresh_only", "generation", "has_other_nodes", "held_back", "message", "own_last", "resumes", "retries", "skips_queues", "stamp_on_demand", "steady", "stretches", "strong"]
    AFTER_CUT_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AT_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    FRESH_ONLY_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    HAS_OTHER_NODES_FIELD_NUMBER: _ClassVar[int]
    HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OWN_LAST_FIELD_NUMBER: _ClassVar[int]
    RESUMES_FIELD_NUMBER: _ClassVar[int]
    RETRIES_FIELD_NUMBER: _ClassVar[int]
    SKIPS_QUEUES_FIELD_NUMBER: _ClassVar[int]
    STAMP_ON_DEMAND_FIELD_NUMBER: _ClassVar[int]
    STEADY_FIELD_NUMBER: _ClassVar[int]
    STRETCHES_FIELD_NUMBER: _ClassVar[int]
    STRONG_FIELD_NUMBER: _ClassVar[int]
    after: int
    after_cut: bool
    at: int
    branch: int
    fresh_only: bool
    generation: int
    has_other_nodes: bool
    held_back: int
    message: str
    own_last: int
    resumes: bytes
    retries: int
    skips_queues: bool
    stamp_on_demand: bool
    steady: bool
    stretches: bool
    strong: bool
    def __init__(self, branch: _Optional[int] = ..., generation: _Optional[int] = ..., strong: bool = ..., at: _Optional[int] = ..., after: _Optional[int] = ..., own_last: _Optional[int] = ..., retries: _Optional[int] = ..., stretches: bool = ..., steady: bool = ..., fresh_only: bool = ..., message: _Optional[str] = ..., after_cut: bool = ..., skips_queues: bool = ..., stamp_on_demand: bool = ..., has_other_nodes: bool = ..., resumes: _Optional[bytes] = ..., held_back: _Optional[int] = ...) -> None: ...

class Commit(_message.Message):
    __slots__ = ["id", "id_is_new", "own_last", "shows_snapshot"]
    ID_FIELD_NUMBER: _ClassVar[int]
    ID_IS_NEW_FIELD_NUMBER: _ClassVar[int]
    OWN_LAST_FIELD_NUMBER: _ClassVar[int]
    SHOWS_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    id: CommitId
    id_is_new: bool
    own_last: int
    shows_snapshot: bool
    def __init__(self, id: _Optional[_Union[CommitId, _Mapping]] = ..., own_last: _Optional[int] = ..., id_is_new: bool = ..., shows_snapshot: bool = ...) -> None: ...

class CommitId(_message.Message):
    __slots__ = ["client", "sent", "sequence"]
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    SENT_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    client: int
    sent: int
    sequence: int
    def __init__(self, client: _Optional[int] = ..., sequence: _Optional[int] = ..., sent: _Optional[int] = ...) -> None: ...

class Committed(_message.Message):
    __slots__ = ["late", "stamp", "unfinished"]
    LATE_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_FIELD_NUMBER: _ClassVar[int]
    late: bool
    stamp: int
    unfinished: bool
    def __init__(self, stamp: _Optional[int] = ..., unfinished: bool = ..., late: bool = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ["at_least", "at_most", "equal_to", "id", "prop"]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    EQUAL_TO_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PROP_FIELD_NUMBER: _ClassVar[int]
    at_least: _graph_pb2.Value
    at_most: _graph_pb2.Value
    equal_to: _graph_pb2.Value
    id: str
    prop: str
    def __init__(self, id: _Optional[str] = ..., prop: _Optional[str] = ..., at_least: _Optional[_Union[_graph_pb2.Value, _Mapping]] = ..., at_most: _Optional[_Union[_graph_pb2.Value, _Mapping]] = ..., equal_to: _Optional[_Union[_graph_pb2.Value, _Mapping]] = ...) -> None: ...

class Edit(_message.Message):
    __slots__ = ["add", "chunks", "create", "delete", "detach", "keep", "link", "put", "release", "require", "set", "set_content", "set_frame", "sets_content", "sets_type", "unlink"]
    ADD_FIELD_NUMBER: _ClassVar[int]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    CREATE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    DETACH_FIELD_NUMBER: _ClassVar[int]
    KEEP_FIELD_NUMBER: _ClassVar[int]
    LINK_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_FIELD_NUMBER: _ClassVar[int]
    SETS_CONTENT_FIELD_NUMBER: _ClassVar[int]
    SETS_TYPE_FIELD_NUMBER: _ClassVar[int]
    SET_CONTENT_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    SET_FRAME_FIELD_NUMBER: _ClassVar[int]
    UNLINK_FIELD_NUMBER: _ClassVar[int]
    add: SetProps
    chunks: _files_pb2.EditChunks
    create: _graph_pb2.Entity
    delete: str
    detach: bool
    keep: str
    link: _graph_pb2.Link
    put: _graph_pb2.Entity
    release: str
    require: Condition
    set: SetProps
    set_content: SetContent
    set_frame: _frames_pb2.Frame
    sets_content: bool
    sets_type: bool
    unlink: _graph_pb2.Link
    def __init__(self, create: _Optional[_Union[_graph_pb2.Entity, _Mapping]] = ..., set: _Optional[_Union[SetProps, _Mapping]] = ..., set_content: _Optional[_Union[SetContent, _Mapping]] = ..., link: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ..., unlink: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ..., delete: _Optional[str] = ..., add: _Optional[_Union[SetProps, _Mapping]] = ..., put: _Optional[_Union[_graph_pb2.Entity, _Mapping]] = ..., keep: _Optional[str] = ..., release: _Optional[str] = ..., require: _Optional[_Union[Condition, _Mapping]] = ..., set_frame: _Optional[_Union[_frames_pb2.Frame, _Mapping]] = ..., chunks: _Optional[_Union[_files_pb2.EditChunks, _Mapping]] = ..., detach: bool = ..., sets_content: bool = ..., sets_type: bool = ...) -> None: ...

class Entities(_message.Message):
    __slots__ = ["cursor", "found", "props_cursor"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    PROPS_CURSOR_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    found: _containers.RepeatedCompositeFieldContainer[Found]
    props_cursor: bytes
    def __init__(self, found: _Optional[_Iterable[_Union[Found, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., props_cursor: _Optional[bytes] = ...) -> None: ...

class Found(_message.Message):
    __slots__ = ["changes", "content_size", "entity", "links"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CONTENT_SIZE_FIELD_NUMBER: _ClassVar[int]
    ENTITY_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    changes: LinkChanges
    content_size: int
    entity: _graph_pb2.Entity
    links: LinkPage
    def __init__(self, entity: _Optional[_Union[_graph_pb2.Entity, _Mapping]] = ..., links: _Optional[_Union[LinkPage, _Mapping]] = ..., changes: _Optional[_Union[LinkChanges, _Mapping]] = ..., content_size: _Optional[int] = ...) -> None: ...

class Get(_message.Message):
    __slots__ = ["content", "held", "ids", "links", "props_cursor"]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    PROPS_CURSOR_FIELD_NUMBER: _ClassVar[int]
    content: bool
    held: _containers.RepeatedCompositeFieldContainer[LinksVersion]
    ids: _containers.RepeatedScalarFieldContainer[str]
    links: bool
    props_cursor: bytes
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., content: bool = ..., links: bool = ..., held: _Optional[_Iterable[_Union[LinksVersion, _Mapping]]] = ..., props_cursor: _Optional[bytes] = ...) -> None: ...

class IdPage(_message.Message):
    __slots__ = ["cursor", "ids", "links"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    cursor: int
    ids: _containers.RepeatedScalarFieldContainer[str]
    links: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., cursor: _Optional[int] = ..., links: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ...) -> None: ...

class LinkChanges(_message.Message):
    __slots__ = ["removed", "set"]
    REMOVED_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    removed: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    set: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    def __init__(self, set: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ..., removed: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ...) -> None: ...

class LinkPage(_message.Message):
    __slots__ = ["cursor", "links"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    links: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Link]
    def __init__(self, links: _Optional[_Iterable[_Union[_graph_pb2.Link, _Mapping]]] = ..., cursor: _Optional[bytes] = ...) -> None: ...

class LinksVersion(_message.Message):
    __slots__ = ["origin", "stamp", "unchanged_since"]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_SINCE_FIELD_NUMBER: _ClassVar[int]
    origin: int
    stamp: int
    unchanged_since: int
    def __init__(self, origin: _Optional[int] = ..., stamp: _Optional[int] = ..., unchanged_since: _Optional[int] = ...) -> None: ...

class ListLinks(_message.Message):
    __slots__ = ["among", "cursor", "id", "incoming", "limit", "type"]
    AMONG_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    among: _containers.RepeatedCompositeFieldContainer[ParallelLinks]
    cursor: bytes
    id: str
    incoming: bool
    limit: int
    type: str
    def __init__(self, id: _Optional[str] = ..., incoming: bool = ..., type: _Optional[str] = ..., cursor: _Optional[bytes] = ..., limit: _Optional[int] = ..., among: _Optional[_Iterable[_Union[ParallelLinks, _Mapping]]] = ...) -> None: ...

class ParallelLinks(_message.Message):
    __slots__ = ["other_end", "type"]
    OTHER_END_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    other_end: str
    type: str
    def __init__(self, type: _Optional[str] = ..., other_end: _Optional[str] = ...) -> None: ...

class Replies(_message.Message):
    __slots__ = ["cold", "cut_off", "draining", "end", "nodes", "now", "partners", "queued_millis", "replies", "shut_out"]
    COLD_FIELD_NUMBER: _ClassVar[int]
    CUT_OFF_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    PARTNERS_FIELD_NUMBER: _ClassVar[int]
    QUEUED_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    SHUT_OUT_FIELD_NUMBER: _ClassVar[int]
    cold: bool
    cut_off: bool
    draining: bool
    end: _graph_pb2.Problem
    nodes: _containers.RepeatedScalarFieldContainer[str]
    now: int
    partners: _containers.RepeatedScalarFieldContainer[str]
    queued_millis: int
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    shut_out: ShutOutNodes
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., now: _Optional[int] = ..., draining: bool = ..., cut_off: bool = ..., nodes: _Optional[_Iterable[str]] = ..., partners: _Optional[_Iterable[str]] = ..., cold: bool = ..., queued_millis: _Optional[int] = ..., shut_out: _Optional[_Union[ShutOutNodes, _Mapping]] = ..., end: _Optional[_Union[_graph_pb2.Problem, _Mapping]] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ["better_lane", "better_node", "committed", "content", "entities", "frame", "id", "ids", "links", "links_version", "problem", "query", "read_set", "snapshot", "snapshot_age_millis", "snapshot_may_trail", "stretches"]
    BETTER_LANE_FIELD_NUMBER: _ClassVar[int]
    BETTER_NODE_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    FRAME_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    LINKS_VERSION_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    READ_SET_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_AGE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_MAY_TRAIL_FIELD_NUMBER: _ClassVar[int]
    STRETCHES_FIELD_NUMBER: _ClassVar[int]
    better_lane: int
    better_node: str
    committed: Committed
    content: _files_pb2.ContentRange
    entities: Entities
    frame: _frames_pb2.FramePage
    id: int
    ids: IdPage
    links: LinkPage
    links_version: LinksVersion
    problem: _graph_pb2.Problem
    query: _query_pb2.QueryPage
    read_set: bytes
    snapshot: int
    snapshot_age_millis: int
    snapshot_may_trail: bool
    stretches: _containers.RepeatedCompositeFieldContainer[Stretch]
    def __init__(self, id: _Optional[int] = ..., snapshot: _Optional[int] = ..., snapshot_age_millis: _Optional[int] = ..., snapshot_may_trail: bool = ..., read_set: _Optional[bytes] = ..., better_node: _Optional[str] = ..., stretches: _Optional[_Iterable[_Union[Stretch, _Mapping]]] = ..., better_lane: _Optional[int] = ..., links_version: _Optional[_Union[LinksVersion, _Mapping]] = ..., problem: _Optional[_Union[_graph_pb2.Problem, _Mapping]] = ..., entities: _Optional[_Union[Entities, _Mapping]] = ..., links: _Optional[_Union[LinkPage, _Mapping]] = ..., ids: _Optional[_Union[IdPage, _Mapping]] = ..., committed: _Optional[_Union[Committed, _Mapping]] = ..., frame: _Optional[_Union[_frames_pb2.FramePage, _Mapping]] = ..., query: _Optional[_Union[_query_pb2.QueryPage, _Mapping]] = ..., content: _Optional[_Union[_files_pb2.ContentRange, _Mapping]] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ["begin", "commit", "content", "edits", "edits_seen", "frame", "get", "id", "last", "links", "query", "resolve", "rollback", "scan", "snapshot_unseen", "timeout_millis", "transaction", "traverse"]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    EDITS_FIELD_NUMBER: _ClassVar[int]
    EDITS_SEEN_FIELD_NUMBER: _ClassVar[int]
    FRAME_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_UNSEEN_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRAVERSE_FIELD_NUMBER: _ClassVar[int]
    begin: Begin
    commit: Commit
    content: _files_pb2.ReadContent
    edits: _containers.RepeatedCompositeFieldContainer[Edit]
    edits_seen: int
    frame: _frames_pb2.ReadFrame
    get: Get
    id: int
    last: bool
    links: ListLinks
    query: _query_pb2.Query
    resolve: Resolve
    rollback: Rollback
    scan: Scan
    snapshot_unseen: bool
    timeout_millis: int
    transaction: int
    traverse: Traverse
    def __init__(self, id: _Optional[int] = ..., transaction: _Optional[int] = ..., begin: _Optional[_Union[Begin, _Mapping]] = ..., edits: _Optional[_Iterable[_Union[Edit, _Mapping]]] = ..., timeout_millis: _Optional[int] = ..., last: bool = ..., edits_seen: _Optional[int] = ..., snapshot_unseen: bool = ..., get: _Optional[_Union[Get, _Mapping]] = ..., links: _Optional[_Union[ListLinks, _Mapping]] = ..., traverse: _Optional[_Union[Traverse, _Mapping]] = ..., scan: _Optional[_Union[Scan, _Mapping]] = ..., commit: _Optional[_Union[Commit, _Mapping]] = ..., rollback: _Optional[_Union[Rollback, _Mapping]] = ..., resolve: _Optional[_Union[Resolve, _Mapping]] = ..., frame: _Optional[_Union[_frames_pb2.ReadFrame, _Mapping]] = ..., query: _Optional[_Union[_query_pb2.Query, _Mapping]] = ..., content: _Optional[_Union[_files_pb2.ReadContent, _Mapping]] = ...) -> None: ...

class Requests(_message.Message):
    __slots__ = ["now", "patient", "pipelined", "requests"]
    NOW_FIELD_NUMBER: _ClassVar[int]
    PATIENT_FIELD_NUMBER: _ClassVar[int]
    PIPELINED_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    now: int
    patient: bool
    pipelined: bool
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ..., patient: bool = ..., now: _Optional[int] = ..., pipelined: bool = ...) -> None: ...

class Resolve(_message.Message):
    __slots__ = ["anchor", "branch", "generation", "id"]
    ANCHOR_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    anchor: str
    branch: int
    generation: int
    id: CommitId
    def __init__(self, branch: _Optional[int] = ..., id: _Optional[_Union[CommitId, _Mapping]] = ..., anchor: _Optional[str] = ..., generation: _Optional[int] = ...) -> None: ...

class Rollback(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class Scan(_message.Message):
    __slots__ = ["cursor", "part", "parts", "type"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    part: int
    parts: int
    type: str
    def __init__(self, type: _Optional[str] = ..., cursor: _Optional[bytes] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ...) -> None: ...

class SetContent(_message.Message):
    __slots__ = ["content", "id"]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    content: bytes
    id: str
    def __init__(self, id: _Optional[str] = ..., content: _Optional[bytes] = ...) -> None: ...

class SetProps(_message.Message):
    __slots__ = ["id", "props"]
    ID_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    id: str
    props: _containers.RepeatedCompositeFieldContainer[_graph_pb2.Prop]
    def __init__(self, id: _Optional[str] = ..., props: _Optional[_Iterable[_Union[_graph_pb2.Prop, _Mapping]]] = ...) -> None: ...

class ShutOutNodes(_message.Message):
    __slots__ = ["catalog_version", "client_addresses"]
    CATALOG_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLIENT_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    catalog_version: int
    client_addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, catalog_version: _Optional[int] = ..., client_addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class Stretch(_message.Message):
    __slots__ = ["node"]
    FROM_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    def __init__(self, node: _Optional[str] = ..., **kwargs) -> None: ...

class Traverse(_message.Message):
    __slots__ = ["cursor", "incoming", "limit", "links", "max_depth", "other_starts", "start", "type"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    MAX_DEPTH_FIELD_NUMBER: _ClassVar[int]
    OTHER_STARTS_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    cursor: int
    incoming: bool
    limit: int
    links: bool
    max_depth: int
    other_starts: _containers.RepeatedScalarFieldContainer[str]
    start: str
    type: str
    def __init__(self, start: _Optional[str] = ..., incoming: bool = ..., type: _Optional[str] = ..., max_depth: _Optional[int] = ..., limit: _Optional[int] = ..., cursor: _Optional[int] = ..., other_starts: _Optional[_Iterable[str]] = ..., links: bool = ...) -> None: ...
