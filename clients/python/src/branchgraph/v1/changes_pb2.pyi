from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class BeginChangeRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ChangeOutcome(_message.Message):
    __slots__ = ["stamp"]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    stamp: int
    def __init__(self, stamp: _Optional[int] = ...) -> None: ...

class ResolveChangeRequest(_message.Message):
    __slots__ = ["request_id", "version"]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    version: int
    def __init__(self, request_id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class Ticket(_message.Message):
    __slots__ = ["seed", "version"]
    SEED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    seed: bytes
    version: int
    def __init__(self, version: _Optional[int] = ..., seed: _Optional[bytes] = ...) -> None: ...
