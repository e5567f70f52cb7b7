"""A change to the catalog, from its ticket to its outcome. changes.proto has the rules."""

import copy
import re
import secrets
from typing import Any, NamedTuple

from google.protobuf.message import Message

from branchgraph._errors import (
    Conflict,
    Error,
    Expired,
    InvalidArgument,
    OutcomeUnknown,
    Unavailable,
)
from branchgraph._nodes import Attempts, Nodes, is_idempotent
from branchgraph._session import M
from branchgraph.v1 import changes_pb2 as pb

_NAME = re.compile(r"([0-9a-f]{1,16})\.([0-9a-f]{1,15})")


class Change(NamedTuple):
    nodes: Nodes
    id: int
    first_version: int

    def resolve(self) -> int | None:
        """Its stamp, or None if it never will be made."""
        try:
            with self.nodes.even_if_closed() as nodes:
                return self._ask(Attempts(nodes)) or None
        except Expired:
            raise
        except Error as cause:
            raise self.unknown(cause) from None

    def is_void(self, attempts: Attempts) -> bool:
        """Whether it is certain that no copy has acted or will."""
        try:
            return self._ask(attempts) == 0
        except Error:
            return False

    def unknown(self, cause: Error) -> OutcomeUnknown:
        return OutcomeUnknown(
            f"{cause}. To learn whether the change was made, call resolve() or run"
            f" `branchgraph resolve {self.id:x}.{self.first_version:x}`",
            self.resolve,
        )

    def _ask(self, attempts: Attempts) -> int:
        question = pb.ResolveChangeRequest(request_id=self.id, version=self.first_version)
        return attempts.send("Changes/ResolveChange", question, pb.ChangeOutcome).stamp


def is_change(method: str, request: Message) -> bool:
    return "ticket" in request.DESCRIPTOR.fields_by_name and not is_idempotent(method)


def make(
    nodes: Nodes, method: str, request: Message, reply: type[M], timeout: float | None = None
) -> M:
    attempts = Attempts(nodes, timeout)
    attempts.outlasts_crashes = True
    sent: Any = copy.copy(request)
    given = sent.request_id
    sent.request_id = given or secrets.randbits(64)
    sent.ticket.CopyFrom(_begin(attempts))
    change = Change(nodes, sent.request_id, sent.ticket.version)
    try:
        while True:
            try:
                return attempts.send(method, sent, reply)
            except Conflict:
                if not attempts.postponed():
                    raise Unavailable("others keep changing the same thing; try again") from None
            sent.ticket.CopyFrom(_begin(attempts))
    except Error as error:
        # Asking would spend the id, and a caller who chose it may send it again.
        if isinstance(error, OutcomeUnknown) or (
            attempts.unanswered and (given or not change.is_void(attempts))
        ):
            raise change.unknown(error) from None
        raise


def named(nodes: Nodes, name: str) -> Change:
    """The change that the message of an OutcomeUnknown names."""
    parts = _NAME.fullmatch(name) if isinstance(name, str) else None
    if parts is None:
        raise InvalidArgument(f"{name!r} names no change; copy it from the error")
    return Change(nodes, int(parts[1], 16), int(parts[2], 16))


def _begin(attempts: Attempts) -> pb.Ticket:
    return attempts.send("Changes/BeginChange", pb.BeginChangeRequest(), pb.Ticket)
