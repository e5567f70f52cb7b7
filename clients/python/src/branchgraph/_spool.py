"""The pages of a result that have been fetched."""

import os
import tempfile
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

    def __len__(self) -> int:
        return len(self._pages)

    def __getitem__(self, index: int) -> Page:
        front, page = self._pages[index]
        if isinstance(page, QueryPage):
            return front, page
        assert self._file is not None
        # Arrow's threads and forked workers all share the file's offset.
        stored = os.pread(self._file.fileno(), page.stop - page.start, page.start)
        return front, QueryPage.FromString(stored)

    def add(self, page: Page, size: int) -> None:
        self.bytes += size
        if self.bytes <= _MEMORY_BYTES_MAX:
            self._pages.append(page)
            return
        if self._file is None:
            self._file = tempfile.TemporaryFile(prefix="branchgraph-")  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        start = self._file.tell()
        end = start + self._file.write(page[1].SerializeToString())
        self._file.flush()
        self._pages.append((page[0], slice(start, end)))
