"""Values of any size, as chunks: their ids, their upload, and ranges of them.

docs/design/files.md has the layout, and the class `Chunks` in `api` the same constants.
"""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from hashlib import sha256
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from branchgraph._errors import Expired, InvalidArgument, OutcomeUnknown, Unavailable
from branchgraph._nodes import backoff
from branchgraph.v1.files_pb2 import ContentRange, EditChunks
from branchgraph.v1.graph_pb2 import Entity
from branchgraph.v1.transactions_pb2 import Edit, Request

if TYPE_CHECKING:
    from branchgraph._branch import Branch
    from branchgraph._transaction import Transaction

T = TypeVar("T")

TYPE = "~chunk"
STAND_IN = b"Branchgraph keeps this content in chunks. Open it as a file.\n"
SIZE = "~size"
BYTES = 1 << 20
PARTS_PER_INDEX = 1024
UNDER_WAY_MAX = 8

_TRIES_MAX = 5


class Chunk(NamedTuple):
    id: str
    size: int


def data_id(slot: str, data: bytes) -> str:
    return _id(slot, "-", data)


def _id(slot: str, kind: str, hashed: bytes) -> str:
    slot_hash = sha256(slot.encode()).hexdigest()[:16]
    return f"{TYPE}/{slot_hash}{kind}{sha256(hashed).hexdigest()[:32]}"


def edit(tx: "Transaction", change: EditChunks) -> None:
    tx._edit(change.id, Edit(chunks=change))
    tx._rewritten[change.id] = None


class Upload:
    """Stores one value ahead of the commit that links to it, with a few chunks in memory.

    The chunks form a tree. Only `finish` can tell which is the top one, so the last chunk of each
    level waits until another follows.
    """

    def __init__(self, branch: "Branch") -> None:
        self._branch = branch
        self._rest = bytearray()
        self._levels: list[list[Future[Chunk]]] = [[]]
        """For each height, the chunks that no index links to yet."""
        self._under_way: deque[Future[Chunk]] = deque()
        self._threads = ThreadPoolExecutor(UNDER_WAY_MAX, "branchgraph-upload")

    def write(self, data: memoryview) -> None:
        while len(self._rest) + len(data) > BYTES:
            room = BYTES - len(self._rest)
            self._add_part(b"".join((self._rest, data[:room])))
            self._rest.clear()
            data = data[room:]
        self._rest += data

    def if_small(self) -> bytes | None:
        """The whole value, if it fits in one chunk. Nothing has then been sent."""
        return None if self._levels[0] else bytes(self._rest)

    def finish(self, slot: str) -> Chunk:
        """Returns the top chunk, once all are stored."""
        if not self._levels[0]:
            return self._store_data(slot, bytes(self._rest))
        self._add_part(bytes(self._rest))
        height = 0
        while height + 1 < len(self._levels):
            self._close_level(height)
            height += 1
        return self._store_index(slot, self._levels[height])

    def unlinked(self) -> list[str]:
        """The ids of the stored chunks that nothing links to."""
        done = (each for level in self._levels[:] for each in level[:] if each.done())
        return [each.result().id for each in done if not (each.cancelled() or each.exception())]

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _add_part(self, data: bytes) -> None:
        self._add(0, lambda slot: self._store_data(slot, data))

    def _add(self, height: int, store: Callable[[str], Chunk]) -> None:
        if height == len(self._levels):
            self._levels.append([])
        if len(self._levels[height]) == PARTS_PER_INDEX:
            self._close_level(height)
        if len(self._under_way) == UNDER_WAY_MAX:
            self._under_way.popleft().result()
        self._under_way.append(self._threads.submit(store, str(len(self._levels[height]))))
        self._levels[height].append(self._under_way[-1])

    def _close_level(self, height: int) -> None:
        parts = self._levels[height]
        self._add(height + 1, lambda slot: self._store_index(slot, parts))
        self._under_way[-1].result()
        self._levels[height] = []

    def _store_data(self, slot: str, data: bytes) -> Chunk:
        id = data_id(slot, data)
        self._commit(lambda tx: tx.put(id, TYPE, content=data))
        return Chunk(id, len(data))

    def _store_index(self, slot: str, awaited: list[Future[Chunk]]) -> Chunk:
        parts = [each.result() for each in awaited]
        id = _id(slot, "+", "".join(part.id for part in parts).encode())
        size = sum(part.size for part in parts)

        def edits(tx: "Transaction") -> None:
            tx.put(id, TYPE, {SIZE: size, "~part_size": parts[0].size}, STAND_IN)
            for number, part in enumerate(parts):
                tx.link(id, TYPE, part.id, key=str(number))

        self._commit(edits)
        return Chunk(id, size)

    def _commit(self, edits: "Callable[[Transaction], None]") -> None:
        """Storing a chunk twice does no harm, so even a commit in doubt is sent again."""
        for tries in range(1, _TRIES_MAX + 1):
            try:
                return self._branch.run(edits, "weak")
            except (Unavailable, OutcomeUnknown) as error:
                if tries == _TRIES_MAX:
                    raise Unavailable(f"a chunk could not be stored. Cause: {error}") from None
                backoff(tries)


def ask(
    tx: "Transaction", id: str, slot: str | None, start: int = 0, end: int | None = None
) -> ContentRange:
    """The first bytes of a range."""
    request = Request()
    wanted = request.content
    wanted.id, wanted.start = id, start
    if slot is not None:
        wanted.slot = slot
    if end is not None:
        wanted.end = end
    reply = tx._ask(request)
    if not reply.HasField("content"):
        raise too_old()
    return reply.content


def read(
    tx: "Transaction", id: str, slot: str | None, start: int = 0, end: int | None = None
) -> tuple[bytes, int] | None:
    """The bytes of a range, and the size of the whole. None if there is no such entity or slot."""
    first = ask(tx, id, slot, start, end)
    if not first.found:
        return _read_later(tx._branch, first.chunk, start, end) if first.chunk else None
    start, end, _ = slice(start, end).indices(first.size)
    pieces = [first.data]
    while (start := start + len(pieces[-1])) < end:
        pieces.append(ask(tx, id, slot, start, end).data)
        if not pieces[-1]:
            raise InvalidArgument(f"the transaction has edited {id!r} while it was read")
    return b"".join(pieces), first.size


def _read_later(branch: "Branch", chunk: str, start: int, end: int | None) -> tuple[bytes, int]:
    with branch.transaction("weak", after=branch._route.own_last) as tx:
        found = read(tx, chunk, None, start, end)
    if found is None:
        raise lost()
    return found


def is_stand_in(entity: Entity) -> bool:
    return entity.content == STAND_IN and any(prop.name == SIZE for prop in entity.props)


def too_old() -> InvalidArgument:
    return InvalidArgument(
        "this node is too old to read files and ranges; upgrade it to release 0.6.0"
    )


def lost() -> Expired:
    return Expired(
        "chunks were collected while their upload could not reach the cluster; write them again"
    )


def at_stamp(branch: "Branch", stamp: int, reads: "Callable[[Transaction], T]") -> T:
    """In a transaction of its own, so any number may run at once, and on any node."""
    begin = branch._begin("weak", None)
    begin.at = stamp

    def attempt(tx: "Transaction") -> T:
        try:
            return reads(tx)
        finally:
            tx.rollback()

    return branch._retrying(begin, attempt)
