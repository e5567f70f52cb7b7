from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class OpenSession(_message.Message):
    __slots__ = ["lane", "pinger", "token"]
    LANE_FIELD_NUMBER: _ClassVar[int]
    PINGER_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    lane: int
    pinger: str
    token: str
    def __init__(self, token: _Optional[str] = ..., lane: _Optional[int] = ..., pinger: _Optional[str] = ...) -> None: ...
