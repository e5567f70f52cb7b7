from branchgraph.v1 import changes_pb2 as _changes_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

ADMIN: TokenRole
DESCRIPTOR: _descriptor.FileDescriptor
PARTNER: TokenRole
READER: TokenRole
WRITER: TokenRole

class CreateTokenRequest(_message.Message):
    __slots__ = ["request_id", "role", "ticket", "user"]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    role: TokenRole
    ticket: _changes_pb2.Ticket
    user: str
    def __init__(self, user: _Optional[str] = ..., role: _Optional[_Union[TokenRole, str]] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class ListTokensRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class RevokeTokenRequest(_message.Message):
    __slots__ = ["id", "request_id", "ticket"]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    id: str
    request_id: int
    ticket: _changes_pb2.Ticket
    def __init__(self, id: _Optional[str] = ..., request_id: _Optional[int] = ..., ticket: _Optional[_Union[_changes_pb2.Ticket, _Mapping]] = ...) -> None: ...

class TokenInfo(_message.Message):
    __slots__ = ["created_unix_millis", "id", "retired_unheard", "revoked", "role", "secret", "user"]
    CREATED_UNIX_MILLIS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    RETIRED_UNHEARD_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    created_unix_millis: int
    id: str
    retired_unheard: _containers.RepeatedScalarFieldContainer[str]
    revoked: bool
    role: TokenRole
    secret: str
    user: str
    def __init__(self, id: _Optional[str] = ..., user: _Optional[str] = ..., role: _Optional[_Union[TokenRole, str]] = ..., created_unix_millis: _Optional[int] = ..., revoked: bool = ..., secret: _Optional[str] = ..., retired_unheard: _Optional[_Iterable[str]] = ...) -> None: ...

class TokenList(_message.Message):
    __slots__ = ["tokens"]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    tokens: _containers.RepeatedCompositeFieldContainer[TokenInfo]
    def __init__(self, tokens: _Optional[_Iterable[_Union[TokenInfo, _Mapping]]] = ...) -> None: ...

class TokenRole(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
