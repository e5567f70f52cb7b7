"""The commits of a branch: listing them, following them, and reading what they changed."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from functools import cache, cached_property, partial
from time import sleep
from typing import NamedTuple

from branchgraph import _compare
from branchgraph._compare import EntityChange, LinkChange
from branchgraph._errors import Expired, Unavailable
from branchgraph._nodes import Nodes
from branchgraph.v1 import commits_pb2 as pb
from branchgraph.v1.compare_pb2 import Selection

Changes = Iterator[EntityChange | LinkChange]

_PAGE_FIRST = 100
_PAGE_MAX = 1000
_CHANGES_AT_ONCE = 50
_OUTAGE_PAUSE_SECONDS = 0.5
_EPOCH = datetime.fromtimestamp(0, timezone.utc)


@dataclass(frozen=True)
class Commit:
    """One entry of a branch's log."""

    stamp: int
    time: datetime
    author: str | None
    """None for the cluster's own jobs."""
    message: str
    _read_changes: Callable[[], Changes] = field(repr=False, compare=False)
    merged_from: str | None = None
    """For a merge or a pick: the snapshot that it took, as "name@stamp"."""
    merged_authors: list[str] = field(default_factory=list, hash=False)
    """The users whose commits it brought."""
    merged_authors_partial: bool = False
    """Some of those commits were in no log any more, so their authors may be missing."""

    @cached_property
    def changes(self) -> list[EntityChange | LinkChange]:
        """What it changed. For one that is too large to hold, use `Branch.changes`."""
        return list(self._read_changes())


class Log(NamedTuple):
    """One branch's. `changes_of` reads the changes that did not come with their commit."""

    nodes: Nodes
    branch: str
    changes_of: Callable[[pb.CommitInfo], Changes]

    def newest_first(self, request: pb.LogRequest, limit: int | None) -> Iterator[Commit]:
        size = _PAGE_FIRST
        while limit != 0:
            request.limit = size if limit is None else min(limit, _PAGE_MAX)
            page = self.nodes.call("Commits/Log", request, pb.LogPage)
            # One entity's commits are no neighbours in the log.
            at_once = 1 if request.id else _CHANGES_AT_ONCE
            for start in range(0, len(page.commits), at_once):
                yield from self._neighbours(page.commits[start : start + at_once], request.author)
            if not page.HasField("rest"):
                return
            request, size = page.rest, _PAGE_MAX
            limit = None if limit is None else limit - len(page.commits)

    def follow(self, after: int) -> Iterator[Commit]:
        request = pb.LogRequest(branch=self.branch, since=after, follow=True, limit=_PAGE_MAX)
        while True:
            try:
                page = self.nodes.call("Commits/Log", request, pb.LogPage)
            except Unavailable:
                sleep(_OUTAGE_PAUSE_SECONDS)
            else:
                yield from (_commit(info, self.changes_of) for info in page.commits)
                request = page.rest

    def changes(self, stamp: int) -> Changes:
        request = pb.GetCommitRequest(branch=self.branch, stamp=stamp, takes_snapshots=True)
        return self.changes_of(self.nodes.call("Commits/GetCommit", request, pb.CommitInfo))

    def _neighbours(self, newest_first: list[pb.CommitInfo], author: str) -> Iterator[Commit]:
        """The first of these commits that is asked for its changes fetches those of all."""

        @cache
        def with_changes() -> dict[int, pb.CommitInfo]:
            request = pb.LogRequest(
                branch=self.branch,
                since=newest_first[-1].stamp_before,
                author=author,
                follow=True,
                limit=len(newest_first),
            )
            try:
                page = self.nodes.call("Commits/Log", request, pb.LogPage)
            except Expired:  # That may hold only for the oldest of them.
                return {}
            return {info.stamp: info for info in page.commits}

        def read(info: pb.CommitInfo) -> Changes:
            return self.changes_of(with_changes().get(info.stamp, info))

        return (_commit(info, read) for info in newest_first)


def _commit(info: pb.CommitInfo, read_changes: Callable[[pb.CommitInfo], Changes]) -> Commit:
    time = _EPOCH + timedelta(microseconds=info.unix_micros)
    return Commit(
        info.stamp,
        time,
        info.author or None,
        info.message,
        partial(read_changes, info),
        info.merged_from or None,
        list(info.merged_authors),
        info.merged_authors_partial,
    )


def changes_of(nodes: Nodes, branch: str, commit: pb.CommitInfo) -> Changes:
    if commit.HasField("changes"):
        return _compare.changes_in(commit.changes)
    if commit.HasField("before"):
        return _compare.diff(nodes, commit.before, commit.after, Selection())
    before = _compare.snapshot(nodes, branch, commit.stamp_before)
    return _compare.diff(nodes, before, _compare.snapshot(nodes, branch, commit.stamp), Selection())
