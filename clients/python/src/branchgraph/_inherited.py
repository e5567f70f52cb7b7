"""Keeps the frames that forks inherit, so that a fork is read for the cost of what it changed."""

import threading
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from branchgraph._errors import Error
from branchgraph._nodes import Nodes
from branchgraph.v1 import compare_pb2
from branchgraph.v1.frames_pb2 import Inheritance, ReadFrame

if TYPE_CHECKING:
    from branchgraph._frames import Rows

_BYTES_MAX = 256 << 20
_ENTRY_BYTES = 4096
_ROWS_PER_DIFFERENCE = 8  # A difference costs about as much as reading so many rows.
_FEW_DIFFERENCES = 100


@dataclass
class _Entry:
    """One frame of one parent. The lock lets one thread fetch it while the others wait."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    rows: "Rows | None" = None
    stamp: int = 0
    read_at: int = 0

    def size(self) -> int:
        rows = self.rows
        return _ENTRY_BYTES + (rows.size if rows else 0)


class InheritedFrames:
    """Of each frame it keeps the state that the last fork began with. Thread-safe."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._lock = threading.Lock()
        self._entries: OrderedDict[tuple[int, int, int, bytes], _Entry] = OrderedDict()

    def get(self, base: Inheritance, query: ReadFrame, fetch: Callable[[], "Rows"]) -> "Rows":
        key = base.parent, base.generation, base.revivals, query.SerializeToString()
        with self._lock:
            entry = self._entries.setdefault(key, _Entry())
            self._entries.move_to_end(key)
        # Another thread's node may be lost, which must not hold this one up for long.
        if not entry.lock.acquire(timeout=self._nodes.config.timeout / 4):
            return fetch()
        try:
            rows = entry.rows if entry.read_at >= base.trusted_from else None
            if rows is not None and entry.stamp != base.stamp:
                rows = self._moved(rows, entry.stamp, base, query)
            rows = rows or fetch()
            entry.rows, entry.stamp, entry.read_at = rows, base.stamp, base.now
        finally:
            entry.lock.release()
            self._evict()
        return rows

    def _moved(
        self, rows: "Rows", stamp: int, base: Inheritance, query: ReadFrame
    ) -> "Rows | None":
        """The rows at another of the parent's stamps, if little differs and that is still known."""
        request = compare_pb2.PageRequest()
        for snapshot, at in ((getattr(request, "from"), stamp), (request.to, base.stamp)):
            snapshot.branch, snapshot.stamp = base.parent, at
        most = _FEW_DIFFERENCES + len(rows.ids) // _ROWS_PER_DIFFERENCE
        patience = self._nodes.config.timeout / 8  # In a partition only the rows can be read.
        differences = compare_pb2.DiffPage()
        while len(differences.entities) + len(differences.links) <= most:
            try:
                page = self._nodes.call("Compare/Diff", request, compare_pb2.DiffPage, patience)
            except Error:
                return None
            if page.hides_chunks:
                return None
            differences.MergeFrom(page)
            if not page.HasField("rest"):
                whole = not any(change.after.summarized for change in differences.entities)
                return rows.after(differences, query) if whole else None
            request.range.CopyFrom(page.rest)
        return None

    def _evict(self) -> None:
        with self._lock:
            size = sum(entry.size() for entry in self._entries.values())
            while size > _BYTES_MAX and self._entries:
                size -= self._entries.popitem(last=False)[1].size()
