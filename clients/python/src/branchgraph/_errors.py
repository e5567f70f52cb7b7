"""The errors, and their translation from the wire."""

from collections.abc import Callable, Sequence

import grpc

from branchgraph.v1 import graph_pb2


class Error(Exception):
    """The base of every error. Raised itself only for an internal error of a node."""


class Conflict(Error):
    """Not committed: the transaction could not be serialized. Run it again."""


class Unavailable(Error):
    """Not committed: no node, no majority, or too much load. Trying again is safe."""


class Overloaded(Unavailable):
    """The node works, but has too much to do. If it leads the data, no other node can help."""


class Contended(Unavailable):
    """Others took all turns at a busy entity while the transaction waited for one."""


class NodeLost(Unavailable):
    """No answer came from a node. Another node may well give one."""

    @classmethod
    def at(cls, address: str, cause: str) -> "NodeLost":
        advice = "try again, and check that the cluster is up"
        return cls(f"no answer from {address} ({cause}); {advice}")

    @classmethod
    def slow(cls, address: str) -> "NodeLost":
        """The node is up, and the time ran out all the same."""
        return cls(
            f"timed out: {address} is up, but is overloaded or waits for other nodes;"
            " try again later, or allow a longer timeout"
        )


class Stalled(NodeLost):
    """The call has left after a moment's silence, so the node may well be fine."""


class CutOff(NodeLost):
    """The node cannot reach a replica that is fresh enough. `unreached` names those it misses."""

    def __init__(
        self, message: str, unreached: Sequence[str] = (), lacks_replica: bool = False
    ) -> None:
        super().__init__(message)
        self.lacks_replica = lacks_replica
        self.unreached = unreached


class OutcomeUnknown(Error):
    """The commit or the change was sent, and its fate could not be learned within the timeout.

    It took effect wholly or not at all.
    """

    def __init__(self, message: str, ask: Callable[[], int | None] | None = None) -> None:
        super().__init__(message)
        self._ask = ask

    def resolve(self) -> int | None:
        """Asks again: the stamp, or None if it never will take effect.

        Raises OutcomeUnknown while that cannot be learned. It works for at least an hour.
        """
        if self._ask is None:
            raise self
        return self._ask()

    def __reduce__(self) -> tuple[type["OutcomeUnknown"], tuple[str, object]]:
        return OutcomeUnknown, (str(self), self._ask)


class Unimplemented(Error):
    """The node does not know the call, as when it runs an earlier release."""


class NotFound(Error):
    """A missing entity, branch or tag was named. Nothing was committed."""


class AlreadyExists(Error):
    """The id, branch or tag is taken. Nothing was committed."""


class StillLinked(Error):
    """Another entity links to the one to be deleted. Nothing was committed."""


class ConditionFailed(Error):
    """The `require` that the message names did not hold. Nothing was committed."""


class Expired(Error):
    """The stamp is past retention, or the transaction outlived its lease."""


class InvalidArgument(Error):
    """Bad input, or input over a limit."""


class Denied(Error):
    """The token is missing, revoked, or does not allow this."""


class QuotaExceeded(Denied):
    """A user owns too many branches, or they store too much. Deleting always works."""


_BY_CODE: dict[int, type[Error]] = {
    graph_pb2.CONFLICT: Conflict,
    graph_pb2.UNAVAILABLE: Unavailable,
    graph_pb2.OUTCOME_UNKNOWN: OutcomeUnknown,
    graph_pb2.NOT_FOUND: NotFound,
    graph_pb2.ALREADY_EXISTS: AlreadyExists,
    graph_pb2.STILL_LINKED: StillLinked,
    graph_pb2.CONDITION_FAILED: ConditionFailed,
    graph_pb2.EXPIRED: Expired,
    graph_pb2.INVALID_ARGUMENT: InvalidArgument,
    graph_pb2.DENIED: Denied,
    graph_pb2.QUOTA_EXCEEDED: QuotaExceeded,
}
_CODE_BY_NAME = {
    value.name: value.number
    for value in graph_pb2.DESCRIPTOR.enum_types_by_name["ErrorCode"].values
}
_BY_STATUS: dict[grpc.StatusCode, type[Error]] = {
    grpc.StatusCode.UNAUTHENTICATED: Denied,
    grpc.StatusCode.PERMISSION_DENIED: Denied,
    grpc.StatusCode.INVALID_ARGUMENT: InvalidArgument,
    grpc.StatusCode.RESOURCE_EXHAUSTED: InvalidArgument,
    grpc.StatusCode.UNIMPLEMENTED: Unimplemented,
}


def from_problem(problem: graph_pb2.Problem) -> Error:
    if problem.cut_off:
        return CutOff(problem.message, list(problem.unreached), problem.lacks_replica)
    if problem.contended:
        return Contended(problem.message)
    if problem.overloaded:
        return Overloaded(problem.message)
    return _BY_CODE.get(problem.code, Error)(problem.message)


def from_rpc(address: str, failure: grpc.RpcError) -> Error:
    """The error of a failed call: the node's own if it answered, else the transport's."""
    message = failure.details() or failure.code().name
    name = dict(failure.trailing_metadata() or ()).get("branchgraph-error")
    if name in _CODE_BY_NAME:
        return _BY_CODE.get(_CODE_BY_NAME[name], Error)(message)
    kind = _BY_STATUS.get(failure.code())
    return kind(message) if kind else NodeLost.at(address, message)
