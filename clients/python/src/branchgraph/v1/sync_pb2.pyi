from branchgraph.v1 import changes_pb2 as _changes_pb2
from branchgraph.v1 import compare_pb2 as _compare_pb2
from branchgraph.v1 import rules_pb2 as _rules_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppliedChunk(_message.Message):
    __slots__ = ["records", "run"]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    records: int
    run: Run
    def __init__(self, run: _Optional[_Union[Run, _Mapping]] = ..., records: _Optional[int] = ...) -> None: ...

class ApplyRequest(_message.Message):
    __slots__ = ["chunks", "labels", "names", "origin"]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    chunks: _containers.RepeatedScalarFieldContainer[bytes]
    labels: _containers.RepeatedScalarFieldContainer[str]
    names: _containers.RepeatedScalarFieldContainer[str]
    origin: Origin
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., chunks: _Optional[_Iterable[bytes]] = ..., labels: _Optional[_Iterable[str]] = ..., names: _Optional[_Iterable[str]] = ...) -> None: ...

class ApplyResult(_message.Message):
    __slots__ = ["chunks", "leader", "millis", "writing_millis"]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    MILLIS_FIELD_NUMBER: _ClassVar[int]
    WRITING_MILLIS_FIELD_NUMBER: _ClassVar[int]
    chunks: _containers.RepeatedCompositeFieldContainer[AppliedChunk]
    leader: str
    millis: int
    writing_millis: int
    def __init__(self, chunks: _Optional[_Iterable[_Union[AppliedChunk, _Mapping]]] = ..., leader: _Optional[str] = ..., millis: _Optional[int] = ..., writing_millis: _Optional[int] = ...) -> None: ...

class ClusterHistory(_message.Message):
    __slots__ = ["cluster", "lost_plans", "lost_stamps", "origin", "timelines"]
    class LostPlansEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class LostStampsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    LOST_PLANS_FIELD_NUMBER: _ClassVar[int]
    LOST_STAMPS_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    TIMELINES_FIELD_NUMBER: _ClassVar[int]
    cluster: int
    lost_plans: _containers.ScalarMap[int, int]
    lost_stamps: _containers.ScalarMap[int, int]
    origin: str
    timelines: _containers.RepeatedCompositeFieldContainer[Timeline]
    def __init__(self, cluster: _Optional[int] = ..., timelines: _Optional[_Iterable[_Union[Timeline, _Mapping]]] = ..., lost_plans: _Optional[_Mapping[int, int]] = ..., lost_stamps: _Optional[_Mapping[int, int]] = ..., origin: _Optional[str] = ...) -> None: ...

class CutChunk(_message.Message):
    __slots__ = ["chunk", "records", "rest"]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    chunk: bytes
    records: int
    rest: _compare_pb2.Range
    def __init__(self, chunk: _Optional[bytes] = ..., records: _Optional[int] = ..., rest: _Optional[_Union[_compare_pb2.Range, _Mapping]] = ...) -> None: ...

class CutChunkList(_message.Message):
    __slots__ = ["chunks"]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    chunks: _containers.RepeatedCompositeFieldContainer[CutChunk]
    def __init__(self, chunks: _Optional[_Iterable[_Union[CutChunk, _Mapping]]] = ...) -> None: ...

class CutRequest(_message.Message):
    __slots__ = ["chunk_size", "pieces"]
    class Piece(_message.Message):
        __slots__ = ["range", "run"]
        RANGE_FIELD_NUMBER: _ClassVar[int]
        RUN_FIELD_NUMBER: _ClassVar[int]
        range: _compare_pb2.Range
        run: Run
        def __init__(self, run: _Optional[_Union[Run, _Mapping]] = ..., range: _Optional[_Union[_compare_pb2.Range, _Mapping]] = ...) -> None: ...
    CHUNK_SIZE_FIELD_NUMBER: _ClassVar[int]
    PIECES_FIELD_NUMBER: _ClassVar[int]
    chunk_size: int
    pieces: _containers.RepeatedCompositeFieldContainer[CutRequest.Piece]
    def __init__(self, pieces: _Optional[_Iterable[_Union[CutRequest.Piece, _Mapping]]] = ..., chunk_size: _Optional[int] = ...) -> None: ...

class Descent(_message.Message):
    __slots__ = ["ancestors", "damaged", "forgotten_until", "marks_since", "merges_unknown_until", "own", "planned_at", "remains_kept_after", "remains_since", "timeline_of"]
    class DamagedEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class PlannedAtEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class Segment(_message.Message):
        __slots__ = ["after", "branch", "cluster", "restored_from"]
        AFTER_FIELD_NUMBER: _ClassVar[int]
        BRANCH_FIELD_NUMBER: _ClassVar[int]
        CLUSTER_FIELD_NUMBER: _ClassVar[int]
        RESTORED_FROM_FIELD_NUMBER: _ClassVar[int]
        after: int
        branch: int
        cluster: int
        restored_from: int
        def __init__(self, cluster: _Optional[int] = ..., branch: _Optional[int] = ..., after: _Optional[int] = ..., restored_from: _Optional[int] = ...) -> None: ...
    class TimelineOfEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    ANCESTORS_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_UNTIL_FIELD_NUMBER: _ClassVar[int]
    MARKS_SINCE_FIELD_NUMBER: _ClassVar[int]
    MERGES_UNKNOWN_UNTIL_FIELD_NUMBER: _ClassVar[int]
    OWN_FIELD_NUMBER: _ClassVar[int]
    PLANNED_AT_FIELD_NUMBER: _ClassVar[int]
    REMAINS_KEPT_AFTER_FIELD_NUMBER: _ClassVar[int]
    REMAINS_SINCE_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_OF_FIELD_NUMBER: _ClassVar[int]
    ancestors: _containers.RepeatedCompositeFieldContainer[GlobalSnapshot]
    damaged: _containers.ScalarMap[int, int]
    forgotten_until: int
    marks_since: int
    merges_unknown_until: int
    own: _containers.RepeatedCompositeFieldContainer[Descent.Segment]
    planned_at: _containers.ScalarMap[int, int]
    remains_kept_after: int
    remains_since: int
    timeline_of: _containers.ScalarMap[int, int]
    def __init__(self, own: _Optional[_Iterable[_Union[Descent.Segment, _Mapping]]] = ..., ancestors: _Optional[_Iterable[_Union[GlobalSnapshot, _Mapping]]] = ..., merges_unknown_until: _Optional[int] = ..., remains_since: _Optional[int] = ..., remains_kept_after: _Optional[int] = ..., forgotten_until: _Optional[int] = ..., marks_since: _Optional[int] = ..., timeline_of: _Optional[_Mapping[int, int]] = ..., planned_at: _Optional[_Mapping[int, int]] = ..., damaged: _Optional[_Mapping[int, int]] = ...) -> None: ...

class ForgetPartnerRequest(_message.Message):
    __slots__ = ["id", "request_id", "ticket"]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    id: str
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, id: _Optional[str] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class GlobalSnapshot(_message.Message):
    __slots__ = ["branch", "cluster", "stamp"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    branch: int
    cluster: int
    stamp: int
    def __init__(self, branch: _Optional[int] = ..., stamp: _Optional[int] = ..., cluster: _Optional[int] = ...) -> None: ...

class HeldBranch(_message.Message):
    __slots__ = ["branch", "name", "planned_at", "published", "timeline_of"]
    class PlannedAtEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class TimelineOfEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PLANNED_AT_FIELD_NUMBER: _ClassVar[int]
    PUBLISHED_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_OF_FIELD_NUMBER: _ClassVar[int]
    branch: SourceBranch
    name: str
    planned_at: _containers.ScalarMap[int, int]
    published: _containers.RepeatedScalarFieldContainer[int]
    timeline_of: _containers.ScalarMap[int, int]
    def __init__(self, branch: _Optional[_Union[SourceBranch, _Mapping]] = ..., name: _Optional[str] = ..., published: _Optional[_Iterable[int]] = ..., planned_at: _Optional[_Mapping[int, int]] = ..., timeline_of: _Optional[_Mapping[int, int]] = ...) -> None: ...

class Holdings(_message.Message):
    __slots__ = ["bases", "branches", "cluster", "finished_plan", "origin", "unfinished"]
    BASES_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    FINISHED_PLAN_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_FIELD_NUMBER: _ClassVar[int]
    bases: _containers.RepeatedCompositeFieldContainer[GlobalSnapshot]
    branches: _containers.RepeatedCompositeFieldContainer[HeldBranch]
    cluster: int
    finished_plan: int
    origin: str
    unfinished: _containers.RepeatedCompositeFieldContainer[UnfinishedRun]
    def __init__(self, cluster: _Optional[int] = ..., origin: _Optional[str] = ..., branches: _Optional[_Iterable[_Union[HeldBranch, _Mapping]]] = ..., unfinished: _Optional[_Iterable[_Union[UnfinishedRun, _Mapping]]] = ..., bases: _Optional[_Iterable[_Union[GlobalSnapshot, _Mapping]]] = ..., finished_plan: _Optional[int] = ...) -> None: ...

class ListPartnersRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class Manifest(_message.Message):
    __slots__ = ["all_listed_at", "branches", "complete", "globs", "histories", "inherited_until", "lost_stamps", "restored_unix_millis", "sent_by", "since", "stamp", "unix_millis"]
    class AllListedAtEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class Base(_message.Message):
        __slots__ = ["merged_at", "source", "stamp"]
        MERGED_AT_FIELD_NUMBER: _ClassVar[int]
        SOURCE_FIELD_NUMBER: _ClassVar[int]
        STAMP_FIELD_NUMBER: _ClassVar[int]
        merged_at: int
        source: SourceBranch
        stamp: int
        def __init__(self, source: _Optional[_Union[SourceBranch, _Mapping]] = ..., stamp: _Optional[int] = ..., merged_at: _Optional[int] = ...) -> None: ...
    class EarlierTag(_message.Message):
        __slots__ = ["branch", "pin"]
        BRANCH_FIELD_NUMBER: _ClassVar[int]
        PIN_FIELD_NUMBER: _ClassVar[int]
        branch: SourceBranch
        pin: Manifest.Pin
        def __init__(self, branch: _Optional[_Union[SourceBranch, _Mapping]] = ..., pin: _Optional[_Union[Manifest.Pin, _Mapping]] = ...) -> None: ...
    class Entry(_message.Message):
        __slots__ = ["bases", "branch", "earlier_tags", "expires_at", "fork_point_is_own", "keeps_remains", "labels", "mirror_of", "name", "origin", "owner", "parent", "parents_heir", "picked_until", "pins", "rebased_at", "retention", "rules", "stamp", "writers"]
        class LabelsEntry(_message.Message):
            __slots__ = ["key", "value"]
            KEY_FIELD_NUMBER: _ClassVar[int]
            VALUE_FIELD_NUMBER: _ClassVar[int]
            key: str
            value: str
            def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
        BASES_FIELD_NUMBER: _ClassVar[int]
        BRANCH_FIELD_NUMBER: _ClassVar[int]
        EARLIER_TAGS_FIELD_NUMBER: _ClassVar[int]
        EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
        FORK_POINT_IS_OWN_FIELD_NUMBER: _ClassVar[int]
        KEEPS_REMAINS_FIELD_NUMBER: _ClassVar[int]
        LABELS_FIELD_NUMBER: _ClassVar[int]
        MIRROR_OF_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        ORIGIN_FIELD_NUMBER: _ClassVar[int]
        OWNER_FIELD_NUMBER: _ClassVar[int]
        PARENTS_HEIR_FIELD_NUMBER: _ClassVar[int]
        PARENT_FIELD_NUMBER: _ClassVar[int]
        PICKED_UNTIL_FIELD_NUMBER: _ClassVar[int]
        PINS_FIELD_NUMBER: _ClassVar[int]
        REBASED_AT_FIELD_NUMBER: _ClassVar[int]
        RETENTION_FIELD_NUMBER: _ClassVar[int]
        RULES_FIELD_NUMBER: _ClassVar[int]
        STAMP_FIELD_NUMBER: _ClassVar[int]
        WRITERS_FIELD_NUMBER: _ClassVar[int]
        bases: _containers.RepeatedCompositeFieldContainer[Manifest.Base]
        branch: SourceBranch
        earlier_tags: _containers.RepeatedCompositeFieldContainer[Manifest.EarlierTag]
        expires_at: int
        fork_point_is_own: bool
        keeps_remains: bool
        labels: _containers.ScalarMap[str, str]
        mirror_of: SourceBranch
        name: str
        origin: str
        owner: str
        parent: SourceBranch
        parents_heir: SourceBranch
        picked_until: int
        pins: _containers.RepeatedCompositeFieldContainer[Manifest.Pin]
        rebased_at: int
        retention: int
        rules: _containers.RepeatedCompositeFieldContainer[_rules_pb2.Rule]
        stamp: int
        writers: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, branch: _Optional[_Union[SourceBranch, _Mapping]] = ..., name: _Optional[str] = ..., stamp: _Optional[int] = ..., writers: _Optional[_Iterable[str]] = ..., expires_at: _Optional[int] = ..., pins: _Optional[_Iterable[_Union[Manifest.Pin, _Mapping]]] = ..., bases: _Optional[_Iterable[_Union[Manifest.Base, _Mapping]]] = ..., origin: _Optional[str] = ..., mirror_of: _Optional[_Union[SourceBranch, _Mapping]] = ..., owner: _Optional[str] = ..., earlier_tags: _Optional[_Iterable[_Union[Manifest.EarlierTag, _Mapping]]] = ..., rebased_at: _Optional[int] = ..., retention: _Optional[int] = ..., keeps_remains: bool = ..., parent: _Optional[_Union[SourceBranch, _Mapping]] = ..., parents_heir: _Optional[_Union[SourceBranch, _Mapping]] = ..., fork_point_is_own: bool = ..., picked_until: _Optional[int] = ..., labels: _Optional[_Mapping[str, str]] = ..., rules: _Optional[_Iterable[_Union[_rules_pb2.Rule, _Mapping]]] = ...) -> None: ...
    class InheritedUntilEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class LostStampsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class Pin(_message.Message):
        __slots__ = ["holder", "key", "other_commit", "stamp", "tagger"]
        HOLDER_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        OTHER_COMMIT_FIELD_NUMBER: _ClassVar[int]
        STAMP_FIELD_NUMBER: _ClassVar[int]
        TAGGER_FIELD_NUMBER: _ClassVar[int]
        holder: SourceBranch
        key: str
        other_commit: int
        stamp: int
        tagger: str
        def __init__(self, key: _Optional[str] = ..., stamp: _Optional[int] = ..., holder: _Optional[_Union[SourceBranch, _Mapping]] = ..., tagger: _Optional[str] = ..., other_commit: _Optional[int] = ...) -> None: ...
    class SentByEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    ALL_LISTED_AT_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    GLOBS_FIELD_NUMBER: _ClassVar[int]
    HISTORIES_FIELD_NUMBER: _ClassVar[int]
    INHERITED_UNTIL_FIELD_NUMBER: _ClassVar[int]
    LOST_STAMPS_FIELD_NUMBER: _ClassVar[int]
    RESTORED_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SENT_BY_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    all_listed_at: _containers.ScalarMap[int, int]
    branches: _containers.RepeatedCompositeFieldContainer[Manifest.Entry]
    complete: bool
    globs: _containers.RepeatedScalarFieldContainer[str]
    histories: _containers.RepeatedCompositeFieldContainer[ClusterHistory]
    inherited_until: _containers.ScalarMap[int, int]
    lost_stamps: _containers.ScalarMap[int, int]
    restored_unix_millis: int
    sent_by: _containers.ScalarMap[int, int]
    since: int
    stamp: int
    unix_millis: int
    def __init__(self, stamp: _Optional[int] = ..., branches: _Optional[_Iterable[_Union[Manifest.Entry, _Mapping]]] = ..., globs: _Optional[_Iterable[str]] = ..., since: _Optional[int] = ..., complete: bool = ..., lost_stamps: _Optional[_Mapping[int, int]] = ..., all_listed_at: _Optional[_Mapping[int, int]] = ..., histories: _Optional[_Iterable[_Union[ClusterHistory, _Mapping]]] = ..., inherited_until: _Optional[_Mapping[int, int]] = ..., unix_millis: _Optional[int] = ..., restored_unix_millis: _Optional[int] = ..., sent_by: _Optional[_Mapping[int, int]] = ...) -> None: ...

class MatchRequest(_message.Message):
    __slots__ = ["branches", "holdings"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    HOLDINGS_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedScalarFieldContainer[str]
    holdings: Holdings
    def __init__(self, branches: _Optional[_Iterable[str]] = ..., holdings: _Optional[_Union[Holdings, _Mapping]] = ...) -> None: ...

class Matches(_message.Message):
    __slots__ = ["deleted", "empty_globs", "unknown"]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    EMPTY_GLOBS_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    deleted: _containers.RepeatedCompositeFieldContainer[HeldBranch]
    empty_globs: _containers.RepeatedScalarFieldContainer[str]
    unknown: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, empty_globs: _Optional[_Iterable[str]] = ..., deleted: _Optional[_Iterable[_Union[HeldBranch, _Mapping]]] = ..., unknown: _Optional[_Iterable[str]] = ...) -> None: ...

class MirrorDigestRequest(_message.Message):
    __slots__ = ["origin", "page"]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    origin: Origin
    page: _compare_pb2.PageRequest
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., page: _Optional[_Union[_compare_pb2.PageRequest, _Mapping]] = ...) -> None: ...

class MirrorSnapshotsRequest(_message.Message):
    __slots__ = ["origin", "snapshots"]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    origin: Origin
    snapshots: _compare_pb2.SnapshotsRequest
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., snapshots: _Optional[_Union[_compare_pb2.SnapshotsRequest, _Mapping]] = ...) -> None: ...

class Origin(_message.Message):
    __slots__ = ["name"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class PartnerList(_message.Message):
    __slots__ = ["partners"]
    class Partner(_message.Message):
        __slots__ = ["branches", "id", "newest_unix_millis", "oldest_unix_millis", "snapshots"]
        BRANCHES_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        NEWEST_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
        OLDEST_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
        SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
        branches: int
        id: str
        newest_unix_millis: int
        oldest_unix_millis: int
        snapshots: int
        def __init__(self, id: _Optional[str] = ..., branches: _Optional[int] = ..., snapshots: _Optional[int] = ..., oldest_unix_millis: _Optional[int] = ..., newest_unix_millis: _Optional[int] = ...) -> None: ...
    PARTNERS_FIELD_NUMBER: _ClassVar[int]
    partners: _containers.RepeatedCompositeFieldContainer[PartnerList.Partner]
    def __init__(self, partners: _Optional[_Iterable[_Union[PartnerList.Partner, _Mapping]]] = ...) -> None: ...

class PlanRequest(_message.Message):
    __slots__ = ["backup", "branches", "forgotten", "holdings", "since", "skips_unfit", "take_over"]
    BACKUP_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_FIELD_NUMBER: _ClassVar[int]
    HOLDINGS_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    SKIPS_UNFIT_FIELD_NUMBER: _ClassVar[int]
    TAKE_OVER_FIELD_NUMBER: _ClassVar[int]
    backup: bool
    branches: _containers.RepeatedScalarFieldContainer[str]
    forgotten: int
    holdings: Holdings
    since: int
    skips_unfit: bool
    take_over: bool
    def __init__(self, branches: _Optional[_Iterable[str]] = ..., holdings: _Optional[_Union[Holdings, _Mapping]] = ..., since: _Optional[int] = ..., backup: bool = ..., take_over: bool = ..., forgotten: _Optional[int] = ..., skips_unfit: bool = ...) -> None: ...

class PruneRequest(_message.Message):
    __slots__ = ["mirrors", "origin"]
    MIRRORS_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    mirrors: _containers.RepeatedCompositeFieldContainer[HeldBranch]
    origin: Origin
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., mirrors: _Optional[_Iterable[_Union[HeldBranch, _Mapping]]] = ...) -> None: ...

class Pruned(_message.Message):
    __slots__ = ["deleted", "kept"]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    deleted: _containers.RepeatedScalarFieldContainer[str]
    kept: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, deleted: _Optional[_Iterable[str]] = ..., kept: _Optional[_Iterable[str]] = ...) -> None: ...

class Released(_message.Message):
    __slots__ = ["pins"]
    PINS_FIELD_NUMBER: _ClassVar[int]
    pins: int
    def __init__(self, pins: _Optional[int] = ...) -> None: ...

class RestoreRequest(_message.Message):
    __slots__ = ["manifests", "origin", "request_id", "ticket"]
    MANIFESTS_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    manifests: _containers.RepeatedCompositeFieldContainer[Manifest]
    origin: str
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, origin: _Optional[str] = ..., manifests: _Optional[_Iterable[_Union[Manifest, _Mapping]]] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class RestoreResult(_message.Message):
    __slots__ = ["branches", "lost_tags"]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    LOST_TAGS_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedCompositeFieldContainer[_compare_pb2.NamedSnapshot]
    lost_tags: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, branches: _Optional[_Iterable[_Union[_compare_pb2.NamedSnapshot, _Mapping]]] = ..., lost_tags: _Optional[_Iterable[str]] = ...) -> None: ...

class Run(_message.Message):
    __slots__ = ["base", "base_stamp", "bases", "branch", "damaged_until", "descent", "direct", "given_up", "histories", "imports_kept_from", "inherited_until", "labels", "lost_stamps", "mirrored_at", "name", "of_backup", "planned_at", "predecessors", "spares_lost_mirror", "stops", "timeline_of"]
    class DamagedUntilEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class GivenUpEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class InheritedUntilEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class LabelsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class LostStampsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class PlannedAtEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class TimelineOfEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    BASES_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    BASE_STAMP_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_UNTIL_FIELD_NUMBER: _ClassVar[int]
    DESCENT_FIELD_NUMBER: _ClassVar[int]
    DIRECT_FIELD_NUMBER: _ClassVar[int]
    GIVEN_UP_FIELD_NUMBER: _ClassVar[int]
    HISTORIES_FIELD_NUMBER: _ClassVar[int]
    IMPORTS_KEPT_FROM_FIELD_NUMBER: _ClassVar[int]
    INHERITED_UNTIL_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    LOST_STAMPS_FIELD_NUMBER: _ClassVar[int]
    MIRRORED_AT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    OF_BACKUP_FIELD_NUMBER: _ClassVar[int]
    PLANNED_AT_FIELD_NUMBER: _ClassVar[int]
    PREDECESSORS_FIELD_NUMBER: _ClassVar[int]
    SPARES_LOST_MIRROR_FIELD_NUMBER: _ClassVar[int]
    STOPS_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_OF_FIELD_NUMBER: _ClassVar[int]
    base: SourceBranch
    base_stamp: int
    bases: _containers.RepeatedCompositeFieldContainer[Manifest.Base]
    branch: SourceBranch
    damaged_until: _containers.ScalarMap[int, int]
    descent: Descent
    direct: bool
    given_up: _containers.ScalarMap[int, int]
    histories: _containers.RepeatedCompositeFieldContainer[ClusterHistory]
    imports_kept_from: int
    inherited_until: _containers.ScalarMap[int, int]
    labels: _containers.ScalarMap[str, str]
    lost_stamps: _containers.ScalarMap[int, int]
    mirrored_at: int
    name: str
    of_backup: bool
    planned_at: _containers.ScalarMap[int, int]
    predecessors: _containers.RepeatedScalarFieldContainer[int]
    spares_lost_mirror: bool
    stops: _containers.RepeatedScalarFieldContainer[int]
    timeline_of: _containers.ScalarMap[int, int]
    def __init__(self, branch: _Optional[_Union[SourceBranch, _Mapping]] = ..., name: _Optional[str] = ..., base: _Optional[_Union[SourceBranch, _Mapping]] = ..., base_stamp: _Optional[int] = ..., stops: _Optional[_Iterable[int]] = ..., descent: _Optional[_Union[Descent, _Mapping]] = ..., predecessors: _Optional[_Iterable[int]] = ..., of_backup: bool = ..., imports_kept_from: _Optional[int] = ..., inherited_until: _Optional[_Mapping[int, int]] = ..., direct: bool = ..., mirrored_at: _Optional[int] = ..., lost_stamps: _Optional[_Mapping[int, int]] = ..., given_up: _Optional[_Mapping[int, int]] = ..., bases: _Optional[_Iterable[_Union[Manifest.Base, _Mapping]]] = ..., planned_at: _Optional[_Mapping[int, int]] = ..., histories: _Optional[_Iterable[_Union[ClusterHistory, _Mapping]]] = ..., damaged_until: _Optional[_Mapping[int, int]] = ..., timeline_of: _Optional[_Mapping[int, int]] = ..., spares_lost_mirror: bool = ..., labels: _Optional[_Mapping[str, str]] = ...) -> None: ...

class RunPlace(_message.Message):
    __slots__ = ["parts"]
    class Part(_message.Message):
        __slots__ = ["first_hash", "lanes", "node"]
        FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
        LANES_FIELD_NUMBER: _ClassVar[int]
        NODE_FIELD_NUMBER: _ClassVar[int]
        first_hash: int
        lanes: int
        node: str
        def __init__(self, first_hash: _Optional[int] = ..., node: _Optional[str] = ..., lanes: _Optional[int] = ...) -> None: ...
    PARTS_FIELD_NUMBER: _ClassVar[int]
    parts: _containers.RepeatedCompositeFieldContainer[RunPlace.Part]
    def __init__(self, parts: _Optional[_Iterable[_Union[RunPlace.Part, _Mapping]]] = ...) -> None: ...

class RunSize(_message.Message):
    __slots__ = ["bytes", "records", "run"]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    records: int
    run: Run
    def __init__(self, run: _Optional[_Union[Run, _Mapping]] = ..., records: _Optional[int] = ..., bytes: _Optional[int] = ...) -> None: ...

class RunStatus(_message.Message):
    __slots__ = ["reason", "state"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    EARLY: RunStatus.State
    INCOMPLETE: RunStatus.State
    PUBLISHED: RunStatus.State
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFUSED: RunStatus.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    reason: str
    state: RunStatus.State
    def __init__(self, state: _Optional[_Union[RunStatus.State, str]] = ..., reason: _Optional[str] = ...) -> None: ...

class SettleRequest(_message.Message):
    __slots__ = ["joins", "origin", "runs"]
    JOINS_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    joins: _containers.RepeatedCompositeFieldContainer[Run]
    origin: Origin
    runs: _containers.RepeatedCompositeFieldContainer[Run]
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., runs: _Optional[_Iterable[_Union[Run, _Mapping]]] = ..., joins: _Optional[_Iterable[_Union[Run, _Mapping]]] = ...) -> None: ...

class SettleResult(_message.Message):
    __slots__ = ["more", "runs"]
    MORE_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    more: bool
    runs: _containers.RepeatedCompositeFieldContainer[RunStatus]
    def __init__(self, more: bool = ..., runs: _Optional[_Iterable[_Union[RunStatus, _Mapping]]] = ...) -> None: ...

class SourceBranch(_message.Message):
    __slots__ = ["cluster", "forked_at", "id"]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    FORKED_AT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    cluster: int
    forked_at: int
    id: int
    def __init__(self, cluster: _Optional[int] = ..., id: _Optional[int] = ..., forked_at: _Optional[int] = ...) -> None: ...

class SpreadRequest(_message.Message):
    __slots__ = ["origin", "placed", "postponing", "preferred_node", "restore_bytes", "runs"]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    PLACED_FIELD_NUMBER: _ClassVar[int]
    POSTPONING_FIELD_NUMBER: _ClassVar[int]
    PREFERRED_NODE_FIELD_NUMBER: _ClassVar[int]
    RESTORE_BYTES_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    origin: Origin
    placed: _containers.RepeatedCompositeFieldContainer[Run]
    postponing: bool
    preferred_node: str
    restore_bytes: int
    runs: _containers.RepeatedCompositeFieldContainer[RunSize]
    def __init__(self, origin: _Optional[_Union[Origin, _Mapping]] = ..., runs: _Optional[_Iterable[_Union[RunSize, _Mapping]]] = ..., restore_bytes: _Optional[int] = ..., placed: _Optional[_Iterable[_Union[Run, _Mapping]]] = ..., postponing: bool = ..., preferred_node: _Optional[str] = ...) -> None: ...

class SpreadResult(_message.Message):
    __slots__ = ["places"]
    PLACES_FIELD_NUMBER: _ClassVar[int]
    places: _containers.RepeatedCompositeFieldContainer[RunPlace]
    def __init__(self, places: _Optional[_Iterable[_Union[RunPlace, _Mapping]]] = ...) -> None: ...

class SyncPlan(_message.Message):
    __slots__ = ["begun_at", "forgotten", "goals", "manifest", "unfit", "waves"]
    class Wave(_message.Message):
        __slots__ = ["runs"]
        RUNS_FIELD_NUMBER: _ClassVar[int]
        runs: _containers.RepeatedCompositeFieldContainer[UnfinishedRun]
        def __init__(self, runs: _Optional[_Iterable[_Union[UnfinishedRun, _Mapping]]] = ...) -> None: ...
    BEGUN_AT_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_FIELD_NUMBER: _ClassVar[int]
    GOALS_FIELD_NUMBER: _ClassVar[int]
    MANIFEST_FIELD_NUMBER: _ClassVar[int]
    UNFIT_FIELD_NUMBER: _ClassVar[int]
    WAVES_FIELD_NUMBER: _ClassVar[int]
    begun_at: int
    forgotten: int
    goals: _containers.RepeatedCompositeFieldContainer[_compare_pb2.NamedSnapshot]
    manifest: Manifest
    unfit: _containers.RepeatedScalarFieldContainer[str]
    waves: _containers.RepeatedCompositeFieldContainer[SyncPlan.Wave]
    def __init__(self, waves: _Optional[_Iterable[_Union[SyncPlan.Wave, _Mapping]]] = ..., goals: _Optional[_Iterable[_Union[_compare_pb2.NamedSnapshot, _Mapping]]] = ..., manifest: _Optional[_Union[Manifest, _Mapping]] = ..., forgotten: _Optional[int] = ..., begun_at: _Optional[int] = ..., unfit: _Optional[_Iterable[str]] = ...) -> None: ...

class SyncProgress(_message.Message):
    __slots__ = ["incoming", "mirrors"]
    class Incoming(_message.Message):
        __slots__ = ["chunks", "idle_millis", "name", "records", "share", "stamp", "status"]
        CHUNKS_FIELD_NUMBER: _ClassVar[int]
        IDLE_MILLIS_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        RECORDS_FIELD_NUMBER: _ClassVar[int]
        SHARE_FIELD_NUMBER: _ClassVar[int]
        STAMP_FIELD_NUMBER: _ClassVar[int]
        STATUS_FIELD_NUMBER: _ClassVar[int]
        chunks: int
        idle_millis: int
        name: str
        records: int
        share: float
        stamp: int
        status: RunStatus
        def __init__(self, name: _Optional[str] = ..., stamp: _Optional[int] = ..., chunks: _Optional[int] = ..., records: _Optional[int] = ..., share: _Optional[float] = ..., status: _Optional[_Union[RunStatus, _Mapping]] = ..., idle_millis: _Optional[int] = ...) -> None: ...
    class Mirror(_message.Message):
        __slots__ = ["name", "published_unix_millis", "source_unix_millis", "stamp"]
        NAME_FIELD_NUMBER: _ClassVar[int]
        PUBLISHED_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
        SOURCE_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
        STAMP_FIELD_NUMBER: _ClassVar[int]
        name: str
        published_unix_millis: int
        source_unix_millis: int
        stamp: int
        def __init__(self, name: _Optional[str] = ..., stamp: _Optional[int] = ..., source_unix_millis: _Optional[int] = ..., published_unix_millis: _Optional[int] = ...) -> None: ...
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    MIRRORS_FIELD_NUMBER: _ClassVar[int]
    incoming: _containers.RepeatedCompositeFieldContainer[SyncProgress.Incoming]
    mirrors: _containers.RepeatedCompositeFieldContainer[SyncProgress.Mirror]
    def __init__(self, mirrors: _Optional[_Iterable[_Union[SyncProgress.Mirror, _Mapping]]] = ..., incoming: _Optional[_Iterable[_Union[SyncProgress.Incoming, _Mapping]]] = ...) -> None: ...

class SyncProgressRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class Timeline(_message.Message):
    __slots__ = ["era", "id", "last_sent", "parent", "parted_at", "revived", "rollback", "sent_until", "start"]
    class Rollback(_message.Message):
        __slots__ = ["after", "kept", "until"]
        AFTER_FIELD_NUMBER: _ClassVar[int]
        KEPT_FIELD_NUMBER: _ClassVar[int]
        UNTIL_FIELD_NUMBER: _ClassVar[int]
        after: int
        kept: _containers.RepeatedScalarFieldContainer[int]
        until: int
        def __init__(self, after: _Optional[int] = ..., until: _Optional[int] = ..., kept: _Optional[_Iterable[int]] = ...) -> None: ...
    class Start(_message.Message):
        __slots__ = ["digest", "last_commits"]
        class LastCommitsEntry(_message.Message):
            __slots__ = ["key", "value"]
            KEY_FIELD_NUMBER: _ClassVar[int]
            VALUE_FIELD_NUMBER: _ClassVar[int]
            key: int
            value: int
            def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
        DIGEST_FIELD_NUMBER: _ClassVar[int]
        LAST_COMMITS_FIELD_NUMBER: _ClassVar[int]
        digest: int
        last_commits: _containers.ScalarMap[int, int]
        def __init__(self, digest: _Optional[int] = ..., last_commits: _Optional[_Mapping[int, int]] = ...) -> None: ...
    ERA_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LAST_SENT_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    PARTED_AT_FIELD_NUMBER: _ClassVar[int]
    REVIVED_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    SENT_UNTIL_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    era: int
    id: int
    last_sent: int
    parent: int
    parted_at: int
    revived: bool
    rollback: Timeline.Rollback
    sent_until: int
    start: Timeline.Start
    def __init__(self, id: _Optional[int] = ..., parent: _Optional[int] = ..., sent_until: _Optional[int] = ..., parted_at: _Optional[int] = ..., revived: bool = ..., last_sent: _Optional[int] = ..., era: _Optional[int] = ..., start: _Optional[_Union[Timeline.Start, _Mapping]] = ..., rollback: _Optional[_Union[Timeline.Rollback, _Mapping]] = ...) -> None: ...

class UnfinishedRun(_message.Message):
    __slots__ = ["missing", "run"]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    missing: _containers.RepeatedCompositeFieldContainer[_compare_pb2.Range]
    run: Run
    def __init__(self, run: _Optional[_Union[Run, _Mapping]] = ..., missing: _Optional[_Iterable[_Union[_compare_pb2.Range, _Mapping]]] = ...) -> None: ...
