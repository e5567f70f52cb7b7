from branchgraph.v1 import branches_pb2 as _branches_pb2
from branchgraph.v1 import changes_pb2 as _changes_pb2
from branchgraph.v1 import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ChangeRuleRequest(_message.Message):
    __slots__ = ["branch", "create", "drop", "request_id", "ticket"]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    CREATE_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    branch: str
    create: Rule
    drop: str
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, branch: _Optional[str] = ..., create: _Optional[_Union[Rule, _Mapping]] = ..., drop: _Optional[str] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class Rule(_message.Message):
    __slots__ = ["acyclic", "name", "query", "unique"]
    class Unique(_message.Message):
        __slots__ = ["prop", "type"]
        PROP_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        prop: str
        type: str
        def __init__(self, type: _Optional[str] = ..., prop: _Optional[str] = ...) -> None: ...
    ACYCLIC_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    UNIQUE_FIELD_NUMBER: _ClassVar[int]
    acyclic: str
    name: str
    query: str
    unique: Rule.Unique
    def __init__(self, name: _Optional[str] = ..., acyclic: _Optional[str] = ..., unique: _Optional[_Union[Rule.Unique, _Mapping]] = ..., query: _Optional[str] = ...) -> None: ...

class RuleList(_message.Message):
    __slots__ = ["rules"]
    RULES_FIELD_NUMBER: _ClassVar[int]
    rules: _containers.RepeatedCompositeFieldContainer[Rule]
    def __init__(self, rules: _Optional[_Iterable[_Union[Rule, _Mapping]]] = ...) -> None: ...

class Violation(_message.Message):
    __slots__ = ["example", "id", "rule"]
    EXAMPLE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    RULE_FIELD_NUMBER: _ClassVar[int]
    example: str
    id: str
    rule: str
    def __init__(self, rule: _Optional[str] = ..., id: _Optional[str] = ..., example: _Optional[str] = ...) -> None: ...

class Violations(_message.Message):
    __slots__ = ["count", "violations"]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    VIOLATIONS_FIELD_NUMBER: _ClassVar[int]
    count: int
    violations: _containers.RepeatedCompositeFieldContainer[Violation]
    def __init__(self, violations: _Optional[_Iterable[_Union[Violation, _Mapping]]] = ..., count: _Optional[int] = ...) -> None: ...
