from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

ALREADY_EXISTS: ErrorCode
CONDITION_FAILED: ErrorCode
CONFLICT: ErrorCode
DENIED: ErrorCode
DESCRIPTOR: _descriptor.FileDescriptor
EXPIRED: ErrorCode
INTERNAL: ErrorCode
INVALID_ARGUMENT: ErrorCode
NOT_FOUND: ErrorCode
OUTCOME_UNKNOWN: ErrorCode
QUOTA_EXCEEDED: ErrorCode
STILL_LINKED: ErrorCode
UNAVAILABLE: ErrorCode

class Entity(_message.Message):
    __slots__ = ["content", "id", "kept", "props", "type"]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    content: bytes
    id: str
    kept: bool
    props: _containers.RepeatedCompositeFieldContainer[Prop]
    type: str
    def __init__(self, id: _Optional[str] = ..., type: _Optional[str] = ..., props: _Optional[_Iterable[_Union[Prop, _Mapping]]] = ..., content: _Optional[bytes] = ..., kept: bool = ...) -> None: ...

class Link(_message.Message):
    __slots__ = ["key", "origins", "props", "source", "target", "type"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    ORIGINS_FIELD_NUMBER: _ClassVar[int]
    PROPS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    key: str
    origins: _containers.RepeatedCompositeFieldContainer[LinkOrigin]
    props: _containers.RepeatedCompositeFieldContainer[Prop]
    source: str
    target: str
    type: str
    def __init__(self, source: _Optional[str] = ..., type: _Optional[str] = ..., target: _Optional[str] = ..., key: _Optional[str] = ..., props: _Optional[_Iterable[_Union[Prop, _Mapping]]] = ..., origins: _Optional[_Iterable[_Union[LinkOrigin, _Mapping]]] = ...) -> None: ...

class LinkOrigin(_message.Message):
    __slots__ = ["row", "table"]
    ROW_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    row: str
    table: str
    def __init__(self, table: _Optional[str] = ..., row: _Optional[str] = ...) -> None: ...

class Problem(_message.Message):
    __slots__ = ["code", "contended", "cut_off", "lacks_replica", "message", "overloaded", "unreached"]
    CODE_FIELD_NUMBER: _ClassVar[int]
    CONTENDED_FIELD_NUMBER: _ClassVar[int]
    CUT_OFF_FIELD_NUMBER: _ClassVar[int]
    LACKS_REPLICA_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    UNREACHED_FIELD_NUMBER: _ClassVar[int]
    code: ErrorCode
    contended: bool
    cut_off: bool
    lacks_replica: bool
    message: str
    overloaded: bool
    unreached: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., overloaded: bool = ..., cut_off: bool = ..., unreached: _Optional[_Iterable[str]] = ..., contended: bool = ..., lacks_replica: bool = ...) -> None: ...

class Prop(_message.Message):
    __slots__ = ["name", "value"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: Value
    def __init__(self, name: _Optional[str] = ..., value: _Optional[_Union[Value, _Mapping]] = ...) -> None: ...

class Value(_message.Message):
    __slots__ = ["data", "flag", "integer", "list", "real", "text"]
    DATA_FIELD_NUMBER: _ClassVar[int]
    FLAG_FIELD_NUMBER: _ClassVar[int]
    INTEGER_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    REAL_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    flag: bool
    integer: int
    list: ValueList
    real: float
    text: str
    def __init__(self, flag: bool = ..., integer: _Optional[int] = ..., real: _Optional[float] = ..., text: _Optional[str] = ..., data: _Optional[bytes] = ..., list: _Optional[_Union[ValueList, _Mapping]] = ...) -> None: ...

class ValueList(_message.Message):
    __slots__ = ["values"]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    values: _containers.RepeatedCompositeFieldContainer[Value]
    def __init__(self, values: _Optional[_Iterable[_Union[Value, _Mapping]]] = ...) -> None: ...

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
