from branchgraph.v1 import graph_pb2 as _graph_pb2
from branchgraph.v1 import indexes_pb2 as _indexes_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CellBatch(_message.Message):
    __slots__ = ["columns", "props"]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedCompositeFieldContainer[Cells]
    props: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, columns: _Optional[_Iterable[_Union[Cells, _Mapping]]] = ..., props: _Optional[_Iterable[str]] = ...) -> None: ...

class Cells(_message.Message):
    __slots__ = ["data", "item_offsets", "items", "kinds", "kinds_present", "numbers", "offsets", "others"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    DATA: Cells.Kind
    DATA_FIELD_NUMBER: _ClassVar[int]
    FLAG: Cells.Kind
    INTEGER: Cells.Kind
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    ITEM_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    KINDS_FIELD_NUMBER: _ClassVar[int]
    KINDS_PRESENT_FIELD_NUMBER: _ClassVar[int]
    LIST: Cells.Kind
    NULL: Cells.Kind
    NUMBERS_FIELD_NUMBER: _ClassVar[int]
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    OTHER: Cells.Kind
    OTHERS_FIELD_NUMBER: _ClassVar[int]
    REAL: Cells.Kind
    TEXT: Cells.Kind
    data: bytes
    item_offsets: bytes
    items: Cells
    kinds: bytes
    kinds_present: int
    numbers: bytes
    offsets: bytes
    others: _containers.RepeatedCompositeFieldContainer[Datum]
    def __init__(self, kinds: _Optional[bytes] = ..., kinds_present: _Optional[int] = ..., numbers: _Optional[bytes] = ..., offsets: _Optional[bytes] = ..., data: _Optional[bytes] = ..., item_offsets: _Optional[bytes] = ..., items: _Optional[_Union[Cells, _Mapping]] = ..., others: _Optional[_Iterable[_Union[Datum, _Mapping]]] = ...) -> None: ...

class Datum(_message.Message):
    __slots__ = ["data", "entity", "flag", "integer", "link", "list", "map", "path", "real", "text"]
    class Keys(_message.Message):
        __slots__ = ["keys"]
        KEYS_FIELD_NUMBER: _ClassVar[int]
        keys: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, keys: _Optional[_Iterable[str]] = ...) -> None: ...
    DATA_FIELD_NUMBER: _ClassVar[int]
    ENTITY_FIELD_NUMBER: _ClassVar[int]
    FLAG_FIELD_NUMBER: _ClassVar[int]
    INTEGER_FIELD_NUMBER: _ClassVar[int]
    LINK_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    MAP_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    REAL_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    entity: _graph_pb2.Entity
    flag: bool
    integer: int
    link: _graph_pb2.Link
    list: int
    map: Datum.Keys
    path: int
    real: float
    text: str
    def __init__(self, flag: bool = ..., integer: _Optional[int] = ..., real: _Optional[float] = ..., text: _Optional[str] = ..., data: _Optional[bytes] = ..., list: _Optional[int] = ..., map: _Optional[_Union[Datum.Keys, _Mapping]] = ..., entity: _Optional[_Union[_graph_pb2.Entity, _Mapping]] = ..., link: _Optional[_Union[_graph_pb2.Link, _Mapping]] = ..., path: _Optional[int] = ...) -> None: ...

class PropScan(_message.Message):
    __slots__ = ["only_props", "own", "props", "type"]
    ONLY_PROPS_FIELD_NUMBER: _ClassVar[int]
    OWN_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    only_props: bool
    own: bool
    props: _containers.RepeatedScalarFieldContainer[str]
    type: str
    def __init__(self, type: _Optional[str] = ..., only_props: bool = ..., props: _Optional[_Iterable[str]] = ..., own: bool = ...) -> None: ...

class Query(_message.Message):
    __slots__ = ["across", "close", "columnar", "cursor", "over_bolt", "parameter_names", "parameters", "read_only", "scan", "sends_index_changes", "text", "warnings_of"]
    ACROSS_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    COLUMNAR_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    OVER_BOLT_FIELD_NUMBER: _ClassVar[int]
    PARAMETERS_FIELD_NUMBER: _ClassVar[int]
    PARAMETER_NAMES_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SENDS_INDEX_CHANGES_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    WARNINGS_OF_FIELD_NUMBER: _ClassVar[int]
    across: _containers.RepeatedCompositeFieldContainer[QueryBranch]
    close: bool
    columnar: bool
    cursor: int
    over_bolt: bool
    parameter_names: _containers.RepeatedScalarFieldContainer[str]
    parameters: _containers.RepeatedCompositeFieldContainer[Datum]
    read_only: bool
    scan: PropScan
    sends_index_changes: bool
    text: str
    warnings_of: str
    def __init__(self, text: _Optional[str] = ..., parameter_names: _Optional[_Iterable[str]] = ..., parameters: _Optional[_Iterable[_Union[Datum, _Mapping]]] = ..., read_only: bool = ..., cursor: _Optional[int] = ..., close: bool = ..., sends_index_changes: bool = ..., over_bolt: bool = ..., columnar: bool = ..., across: _Optional[_Iterable[_Union[QueryBranch, _Mapping]]] = ..., scan: _Optional[_Union[PropScan, _Mapping]] = ..., warnings_of: _Optional[str] = ...) -> None: ...

class QueryBranch(_message.Message):
    __slots__ = ["at", "branch", "generation", "own_last"]
    AT_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    OWN_LAST_FIELD_NUMBER: _ClassVar[int]
    at: int
    branch: int
    generation: int
    own_last: int
    def __init__(self, branch: _Optional[int] = ..., generation: _Optional[int] = ..., at: _Optional[int] = ..., own_last: _Optional[int] = ...) -> None: ...

class QueryPage(_message.Message):
    __slots__ = ["anchor", "batches", "columns", "counts", "cursor", "edits", "index_change", "knows_tables", "problem", "stamps", "values"]
    class CountsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    ANCHOR_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    EDITS_FIELD_NUMBER: _ClassVar[int]
    INDEX_CHANGE_FIELD_NUMBER: _ClassVar[int]
    KNOWS_TABLES_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    STAMPS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    anchor: str
    batches: _containers.RepeatedCompositeFieldContainer[CellBatch]
    columns: _containers.RepeatedScalarFieldContainer[str]
    counts: _containers.ScalarMap[str, int]
    cursor: int
    edits: int
    index_change: _indexes_pb2.IndexChange
    knows_tables: bool
    problem: QueryProblem
    stamps: _containers.RepeatedScalarFieldContainer[int]
    values: _containers.RepeatedCompositeFieldContainer[Datum]
    def __init__(self, columns: _Optional[_Iterable[str]] = ..., values: _Optional[_Iterable[_Union[Datum, _Mapping]]] = ..., cursor: _Optional[int] = ..., edits: _Optional[int] = ..., anchor: _Optional[str] = ..., problem: _Optional[_Union[QueryProblem, _Mapping]] = ..., counts: _Optional[_Mapping[str, int]] = ..., index_change: _Optional[_Union[_indexes_pb2.IndexChange, _Mapping]] = ..., batches: _Optional[_Iterable[_Union[CellBatch, _Mapping]]] = ..., knows_tables: bool = ..., stamps: _Optional[_Iterable[int]] = ...) -> None: ...

class QueryProblem(_message.Message):
    __slots__ = ["column", "line", "message", "while_running"]
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    LINE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    WHILE_RUNNING_FIELD_NUMBER: _ClassVar[int]
    column: int
    line: int
    message: str
    while_running: bool
    def __init__(self, message: _Optional[str] = ..., line: _Optional[int] = ..., column: _Optional[int] = ..., while_running: bool = ...) -> None: ...
