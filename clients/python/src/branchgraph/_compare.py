"""Questions about whole snapshots: digests, differences, merges, histories and tables."""

import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime, timezone
from functools import partial
from typing import Any

from branchgraph import _values
from branchgraph._errors import Denied, Error, OutcomeUnknown, Unavailable
from branchgraph._nodes import Nodes
from branchgraph._pages import pages
from branchgraph._values import Link, decode_link, decode_props
from branchgraph.v1 import changes_pb2, compare_pb2, merge_pb2

_MERGE_TIMEOUT = 120.0  # For each call; a long merge takes many.
_SIDES = {
    None: merge_pb2.MergeRequest.NEITHER,
    "source": merge_pb2.MergeRequest.SOURCE,
    "target": merge_pb2.MergeRequest.TARGET,
}

_RETURNING_MAX = 1000


@dataclass(frozen=True)
class Digest:
    """A hash of a snapshot, equal for equal graphs on any cluster."""

    digest: str
    entities: int
    links: int
    stamp: int


@dataclass(frozen=True)
class EntityState:
    type: str
    props: dict[str, Any]
    content_size: int
    content_hash: bytes
    kept: bool = False


@dataclass(frozen=True)
class ArrayChange:
    """How many chunks of one array of a store differ."""

    array: str
    chunks_written: int
    chunks_removed: int


@dataclass(frozen=True)
class EntityChange:
    """`before` is None for an entity that was added, and `after` for one that was removed.

    The two are equal for a store in which only chunks differ, which `arrays` counts.
    """

    id: str
    before: EntityState | None
    after: EntityState | None
    arrays: tuple[ArrayChange, ...] = ()


@dataclass(frozen=True)
class LinkChange:
    """`before` is None for a link that was added, and `after` for one that was removed."""

    before: Link | None
    after: Link | None


@dataclass(frozen=True)
class Revision:
    """One change to an entity, made on `branch`: the one asked for, or an ancestor."""

    stamp: int
    time: datetime
    branch: str
    before: EntityState | None
    after: EntityState | None
    author: str | None = None
    """None for the cluster's own jobs, and where it is no longer known."""
    folded: bool = False
    """It is past retention, and so may stand for several commits."""


@dataclass(frozen=True)
class Row:
    """One entity on one branch. `props` is None if the branch has no such entity."""

    branch: str
    stamp: int
    id: str
    props: dict[str, Any] | None


@dataclass(frozen=True)
class MergeResult:
    """What a merge changed.

    `stamp` is None if it changed nothing because of conflicts or a dry run. `conflicts` holds the
    first 1,000, each with the keys kind, id, name, base, source and target.
    """

    stamp: int | None
    entities: int
    links: int
    conflicts: list[dict[str, str]]
    conflict_count: int


class MergeConflict(Error):
    """Both sides changed one thing, or a rule would break. `result` lists the conflicts."""

    def __init__(self, result: MergeResult) -> None:
        super().__init__(result)
        self.result = result

    def __str__(self) -> str:
        if (first := self.result.conflicts[0])["kind"] == "rule":
            return f"the result does not pass the rule {first['name']!r}: {first['source']}"
        return (
            f"{self.result.conflict_count} conflicts, the first being {self.result.conflicts[0]};"
            " settle them, or pass prefer='source' or 'target'"
        )


def snapshot(nodes: Nodes, branch: str, at: int) -> compare_pb2.Snapshot:
    request = compare_pb2.SnapshotsRequest(branches=[branch], at=at)
    return nodes.call("Compare/Snapshots", request, compare_pb2.SnapshotList).snapshots[0].snapshot


def digest(nodes: Nodes, of: compare_pb2.Snapshot) -> Digest:
    request = compare_pb2.PageRequest(to=of)
    high = low = entities = links = 0
    for page in pages(nodes, "Compare/Digest", request, compare_pb2.DigestPage):
        high, low = (high + page.high) % 2**64, (low + page.low) % 2**64
        entities, links = entities + page.entities, links + page.links
    return Digest(f"{high:016x}{low:016x}", entities, links, of.stamp)


def selection(types: Iterable[str] | None, props: Iterable[str] | None) -> compare_pb2.Selection:
    return compare_pb2.Selection(types=_names("types", types), props=_names("props", props))


def _names(what: str, given: Iterable[str] | None) -> list[str]:
    names = [] if given is None else _values.texts(what, given)
    # On the wire an empty list sets no limit, which is the opposite of what it says here.
    if given is not None and not names:
        raise _values.refusal(what, names, "at least one name, or None")
    return names


def diff(
    nodes: Nodes,
    before: compare_pb2.Snapshot,
    after: compare_pb2.Snapshot,
    only: compare_pb2.Selection,
    from_base: bool = False,
) -> Iterator[EntityChange | LinkChange]:
    request = compare_pb2.PageRequest(to=after, only=only)
    if from_base:
        sides = merge_pb2.FindBasesRequest(source=after, target=before)
        request.into.CopyFrom(before)
        before, *others = nodes.call("Merges/FindBases", sides, merge_pb2.MergeBases).bases
        request.also_from.extend(others)
    getattr(request, "from").CopyFrom(before)
    named: set[str] = set()
    returning: list[str] = []
    while True:
        for page in pages(nodes, "Compare/Diff", request, compare_pb2.DiffPage):
            returning.extend(set(page.returning) - named)
            named.update(page.returning)
            yield from changes_in(page)
        if not returning:
            return
        request.returning[:] = returning[-_RETURNING_MAX:]
        del returning[-_RETURNING_MAX:]


def changes_in(page: compare_pb2.DiffPage) -> Iterator[EntityChange | LinkChange]:
    yield from map(_entity_change, page.entities)
    for link in page.links:
        yield LinkChange(
            decode_link(link.before) if link.HasField("before") else None,
            decode_link(link.after) if link.HasField("after") else None,
        )


def history(nodes: Nodes, branch: str, id: str) -> Iterator[Revision]:
    request = compare_pb2.HistoryRequest(branch=branch, id=id, limit=1000)
    while True:
        page = nodes.call("Compare/History", request, compare_pb2.Revisions)
        for revision in page.revisions:
            change = _entity_change(revision.change)
            micros = revision.unix_micros
            time = datetime.fromtimestamp(micros / 1e6, timezone.utc)
            yield Revision(
                revision.stamp,
                time,
                revision.branch,
                change.before,
                change.after,
                revision.author or None,
                revision.folded,
            )
        if not page.more:
            return
        request.before = page.revisions[-1].stamp


def merge(
    nodes: Nodes, request: merge_pb2.MergeRequest, prefer: str | None
) -> tuple[MergeResult, str]:
    """Also returns the ref of the branch that a rebase has made."""
    if prefer not in (None, "source", "target"):
        raise _values.refusal("prefer", prefer, "'source' or 'target'")
    request.prefer = _SIDES[prefer]
    request.request_id = secrets.randbits(64)
    request.takes_refusal = True
    reply = _see_through(nodes, request)
    conflicts = [
        {field.name: getattr(conflict, field.name) for field in conflict.DESCRIPTOR.fields}
        for conflict in reply.conflicts
    ]
    result = MergeResult(
        reply.stamp or None, reply.entities, reply.links, conflicts, reply.conflict_count
    )
    if result.stamp is None and not request.dry_run:
        raise MergeConflict(result)
    return result, reply.rebased


def _see_through(nodes: Nodes, request: merge_pb2.MergeRequest) -> merge_pb2.MergeResult:
    timeout = max(nodes.config.timeout, _MERGE_TIMEOUT)
    begin = changes_pb2.BeginChangeRequest()
    request.begun_in = nodes.call("Changes/BeginChange", begin, changes_pb2.Ticket, timeout).version
    ask = partial(nodes.call, "Merges/Merge", request, merge_pb2.MergeResult, timeout)
    reply = ask()
    try:
        while reply.HasField("progress"):
            reply = ask()
    except (Unavailable, Denied) as error:  # A revoked token is not told how its merge ended.
        message = f"the merge may have finished, or may still; run it again. Cause: {error}"
        raise OutcomeUnknown(message) from None
    if reply.refusal:
        raise Unavailable(reply.refusal)
    return reply


def rows(nodes: Nodes, branches: list[str], ids: list[str], props: list[str]) -> list[Row]:
    request = compare_pb2.TableRequest(branches=branches, ids=ids, props=props)
    table: list[Row] = []
    while True:
        page = nodes.call("Compare/Table", request, compare_pb2.TablePage)
        table += (
            Row(row.branch, row.stamp, row.id, decode_props(row.props) if row.found else None)
            for row in page.rows
        )
        if not page.cursor:
            return table
        request.cursor = page.cursor


def _entity_change(change: compare_pb2.EntityChange) -> EntityChange:
    return EntityChange(
        change.id,
        _state(change.before) if change.HasField("before") else None,
        _state(change.after) if change.HasField("after") else None,
        tuple(ArrayChange(it.array, it.chunks_written, it.chunks_removed) for it in change.arrays),
    )


def _state(state: compare_pb2.EntityState) -> EntityState:
    return EntityState(
        state.type, decode_props(state.props), state.content_size, state.content_hash, state.kept
    )
