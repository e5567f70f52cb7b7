"""Files of any size."""

import io
import logging
import operator
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from types import TracebackType
from typing import TYPE_CHECKING, Any

from branchgraph import _chunks
from branchgraph._chunks import Chunk, Upload
from branchgraph._errors import Error, Expired, InvalidArgument, NotFound
from branchgraph._exit import Thread
from branchgraph.v1.files_pb2 import EditChunks, PrepareChunks, Slot
from branchgraph.v1.transactions_pb2 import Get, Request

if TYPE_CHECKING:
    from branchgraph._branch import Branch
    from branchgraph._transaction import Transaction

_log = logging.getLogger("branchgraph")

_NO_ERRORS = (StopIteration, StopAsyncIteration, GeneratorExit)
_SLOT = "file"
_HASH_DIGITS = 32
_CHECK_SECONDS = 1
_READERS = 3  # More would only contend for the interpreter.


class _Hold:
    """Keeps the collector from an upload's chunks for as long as this process lives.

    An open transaction holds what it has read, and all that is made after its snapshot. If its node
    is lost, another takes over.
    """

    def __init__(self, branch: "Branch", upload: Upload) -> None:
        self._branch, self._upload = branch, upload
        self._ended = threading.Event()
        self._transaction = branch._retrying(branch._begin("weak", None), self._read)
        Thread(target=self._watch, name="branchgraph-hold", daemon=True).start()

    def _read(self, tx: "Transaction") -> "Transaction":
        tx._ask(Request(get=Get()))
        tx.get_many(self._upload.unlinked())
        return tx

    def _watch(self) -> None:
        while not self._ended.wait(_CHECK_SECONDS) and not self._branch._nodes.closed:
            try:
                self._transaction._ask(Request(get=Get()))
            except Error:
                with suppress(Error):
                    self._transaction = self._read(self._branch.transaction("weak"))
        self._transaction.rollback()

    def end(self) -> None:
        self._ended.set()


class FileWriter(io.BufferedIOBase):
    """A new file, which appears in one commit: at the clean end of its `with`, or else at `close`.

    One that is never closed, has met an error, or is closed while a new exception passes, does not
    appear.
    """

    mode = "wb"

    def __init__(self, branch: "Branch", id: str, message: str | None) -> None:
        self.name = id
        self.stamp: int | None = None
        """The commit's stamp, once there is one."""
        self._branch, self._message = branch, message
        self._upload: Upload | None = Upload(branch)
        self._hold: _Hold | None = None
        self._size = 0
        self._in_with = False
        self._handled_at_open = sys.exc_info()[1]
        self._has_lost_wrapper = False

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> int:
        view = memoryview(data)
        view = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
        if self.closed or self._upload is None:
            raise ValueError("write to a closed file")
        try:
            self._size += len(view)
            if self._hold is None and self._size > _chunks.BYTES:
                self._hold = _Hold(self._branch, self._upload)
            self._upload.write(view)
        except BaseException:
            self._drop()
            raise
        return len(view)

    def close(self) -> None:
        """Inside `with` it does not commit, since a wrapper closes its file after an error too."""
        if self._has_lost_wrapper:
            self._has_lost_wrapper = False
        elif not self.closed:
            super().close()
            if not self._in_with:
                self._commit_unless_interrupted()

    def _dealloc_warn(self, wrapper: object) -> None:
        """A wrapper of `io` that is garbage calls this before `close`, which is then not meant."""
        self._has_lost_wrapper = True

    def _commit_unless_interrupted(self) -> None:
        passing = sys.exc_info()[1]
        if passing is None or passing is self._handled_at_open or isinstance(passing, _NO_ERRORS):
            self._commit()
            return
        self._drop()
        _log.warning("%r was not stored, since it was closed during %r", self.name, passing)
        # A handler must not go on as if it were stored, and an error of its own would take the
        # place of the one that the program expects.
        raise passing

    def __enter__(self) -> "FileWriter":
        self._in_with = True
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        super().close()
        if kind is not None:
            self._drop()
        elif self.stamp is None:
            self._commit()

    def __del__(self) -> None:
        self._drop()

    def _drop(self) -> None:
        if self._upload is not None:
            self._upload.close()
            self._upload = None
        if self._hold is not None:
            self._hold.end()

    def _commit(self) -> None:
        if self._upload is None:
            raise InvalidArgument(f"a write to {self.name!r} has failed, so it was not stored")
        try:
            small = self._upload.if_small()
            whole = self._upload.finish(_SLOT) if small is None else small
            tx = self._branch.run(lambda tx: self._link(tx, whole), "weak", message=self._message)
            self.stamp = tx.stamp
        except NotFound as error:
            if _chunks.TYPE in str(error):
                raise _chunks.lost() from None
            raise
        finally:
            self._drop()

    def _link(self, tx: "Transaction", whole: bytes | Chunk) -> "Transaction":
        id = self.name
        if isinstance(whole, Chunk):
            chunk, content = whole.id, _chunks.STAND_IN
            props = {_chunks.SIZE: whole.size, "~hash": chunk[-_HASH_DIGITS:]}
        else:
            chunk, content, props = "", whole, dict.fromkeys((_chunks.SIZE, "~hash"))
        _chunks.edit(tx, EditChunks(id=id, prepare=PrepareChunks(type="File")))
        _chunks.edit(tx, EditChunks(id=id, set=Slot(key=_SLOT, chunk=chunk)))
        tx.put(id, props=props, content=content, kept=True)
        return tx


class _Reader(io.RawIOBase):
    """Reads a chunk at a time, and further ahead the longer the reads follow each other."""

    mode = "rb"

    def __init__(self, branch: "Branch", id: str, stamp: int) -> None:
        self.name = id
        self._branch, self._stamp = branch, stamp
        self._threads = ThreadPoolExecutor(_READERS, "branchgraph-read")
        self._blocks: dict[int, Future[bytes]] = {}
        self._position = self._last_block = self._ahead = 0
        self._hold: Transaction | None = None
        begin = branch._begin("weak", None)
        begin.at = stamp
        # While it is open, its snapshot is not pruned.
        self._hold, entity = branch._retrying(begin, lambda tx: (tx, tx.get(id)))
        if entity is None or entity.content_size is None:
            self.close()
            if entity is None:
                raise NotFound(f"there is no file {id!r} on the branch {branch.name!r}")
            raise _chunks.too_old()
        self._size = entity.content_size
        self._block_bytes = _chunks.BYTES if _chunks.SIZE in entity.props else self._size

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        origin = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}.get(whence)
        if origin is None or origin + operator.index(offset) < 0:
            raise ValueError("cannot seek there")
        self._position = origin + operator.index(offset)
        return self._position

    def readinto(self, buffer: Any) -> int:
        into = memoryview(buffer).cast("B")
        piece = self._next(len(into))
        into[: len(piece)] = piece
        return len(piece)

    def readall(self) -> bytes:
        return b"".join(iter(lambda: self._next(self._size), memoryview(b"")))

    def _next(self, most: int) -> memoryview:
        if self._position >= self._size:
            return memoryview(b"")
        number, offset = divmod(self._position, self._block_bytes)
        if number != self._last_block:
            follows = number == self._last_block + 1
            self._ahead = min(2 * self._ahead + 1, _chunks.UNDER_WAY_MAX) if follows else 0
            self._last_block = number
        end = min(number + 1 + self._ahead, -(-self._size // self._block_bytes))
        self._blocks = {
            each: self._blocks.get(each) or self._threads.submit(self._fetch, each)
            for each in range(number, end)
        }
        try:
            piece = memoryview(self._blocks[number].result())[offset : offset + most]
        except Error:
            self._blocks = {}
            raise
        self._position += len(piece)
        return piece

    def _fetch(self, number: int) -> bytes:
        start = number * self._block_bytes
        end = start + self._block_bytes
        try:
            return _chunks.at_stamp(
                self._branch, self._stamp, lambda tx: tx.read_content(self.name, start, end)
            )
        except Expired as expired:  # No new transaction may begin there, but the open one goes on.
            if self._hold is None:
                raise
            try:
                return self._hold.read_content(self.name, start, end)
            except InvalidArgument:  # It has ended, as with its node.
                raise expired from None

    def close(self) -> None:
        super().close()
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._blocks = {}
        if self._hold is not None:
            self._hold.rollback()


def reader(branch: "Branch", id: str, stamp: int) -> io.BufferedReader:
    return io.BufferedReader(_Reader(branch, id, stamp), 64 << 10)
