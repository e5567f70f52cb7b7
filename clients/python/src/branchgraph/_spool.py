"""The pages of a result that have been fetched."""

import tempfile
import threading
import weakref
from typing import IO, Any

from branchgraph.v1.query_pb2 import QueryPage

Page = tuple[tuple[Any, ...], QueryPage]
"""What goes in front of each row, and the rows."""

_MEMORY_BYTES_MAX = 128 << 20


class Spool:
    """Keeps the first pages in memory, and any others in a temporary file."""

    def __init__(self) -> None:
        self.bytes = 0
        self._pages: list[tuple[tuple[Any, ...], QueryPage | slice]] = []
        self._file: IO[bytes] | None = None
        self._lock = threading.Lock()  # Arrow's readers call from threads of their own.

    def __len__(self) -> int:
        return len(self._pages)

    def __getitem__(self, index: int) -> Page:
        front, page = self._pages[index]
        if isinstance(page, QueryPage):
            return front, page
        assert self._file is not None
        with self._lock:
            self._file.seek(page.start)
            return front, QueryPage.FromString(self._file.read(page.stop - page.start))

    def add(self, page: Page, size: int) -> None:
        self.bytes += size
        if self.bytes <= _MEMORY_BYTES_MAX:
            self._pages.append(page)
            return
        with self._lock:
            if self._file is None:
                self._file = tempfile.TemporaryFile(prefix="branchgraph-")  # noqa: SIM115
                weakref.finalize(self, self._file.close)
            start = self._file.seek(0, 2)
            end = start + self._file.write(page[1].SerializeToString())
        self._pages.append((page[0], slice(start, end)))
