"""Who is doing what, and who has done how much."""

import warnings
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timezone

from branchgraph import _values
from branchgraph._errors import InvalidArgument
from branchgraph._nodes import Nodes
from branchgraph.v1 import activity_pb2 as pb
from branchgraph.v1 import settings_pb2


@dataclass(frozen=True)
class Activity:
    """An open transaction, a call under way, or a slow request that has ended."""

    id: str | None
    user: str
    node: str
    branch: str | None
    operation: str
    query: str | None
    began: datetime
    seconds: float


@dataclass(frozen=True)
class Usage:
    """What one user has used."""

    user: str
    cpu_seconds: float
    reads: int
    commits: int
    bytes: int


@dataclass(frozen=True)
class Quota:
    """A user's limits, None where there is none, and what counts against them."""

    user: str | None
    """None for the default."""
    branches: int | None
    bytes: int | None
    branches_used: int
    bytes_used: int


def quotas(nodes: Nodes) -> list[Quota]:
    request = settings_pb2.ListQuotasRequest()
    return [
        Quota(
            each.user or None,
            each.branches if each.HasField("branches") else None,
            each.bytes if each.HasField("bytes") else None,
            each.branches_used,
            each.bytes_used,
        )
        for each in nodes.call("Settings/ListQuotas", request, settings_pb2.QuotaList).quotas
    ]


def find(nodes: Nodes, call: str, id: str | None, user: str | None) -> list[Activity]:
    request = pb.ActivityRequest(
        id=_values.text("the id", id or ""), user=_values.text("the user", user or "")
    )
    report = nodes.call(f"Activities/{call}", request, pb.ActivityReport)
    _warn_of(report.silent)
    return activities(report.activities)


def past(
    nodes: Nodes,
    since: _values.Span,
    until: _values.Span | None = None,
    user: str | None = None,
    kind: str | None = None,
) -> pb.UsageReport:
    request = pb.UsageRequest(
        millis=_values.span_millis("since", since),
        until_millis=0 if until is None else _values.span_millis("until", until),
        user=_values.text("the user", user or ""),
        operation=_values.text("the kind", kind or ""),
    )
    report = nodes.call("Activities/GetUsage", request, pb.UsageReport)
    if (request.until_millis or user or kind) and not report.narrowed:
        raise InvalidArgument("filters for `slow` need nodes of release 0.6.0")
    _warn_of(report.silent)
    return report


def activities(found: Iterable[pb.Activity]) -> list[Activity]:
    return [
        Activity(
            each.id or None,
            each.user,
            each.node,
            each.branch or None,
            each.operation,
            each.query or None,
            datetime.fromtimestamp(each.began_unix_millis / 1000, timezone.utc),
            each.seconds,
        )
        for each in found
    ]


def _warn_of(silent: Sequence[str]) -> None:
    if silent:
        warnings.warn(f"no answer from {', '.join(silent)}", RuntimeWarning, stacklevel=4)
