"""The keys and values of a Zarr store, apart from Zarr's own classes.

Metadata lies in props of the store's entity, so one read opens it. All else lies in chunks.
"""

import json
import threading
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, TypeVar

from branchgraph import _chunks, _values
from branchgraph._errors import InvalidArgument, NotFound
from branchgraph.v1.files_pb2 import EditChunks, Slot

if TYPE_CHECKING:
    from branchgraph._branch import Branch, When
    from branchgraph._transaction import Transaction

T = TypeVar("T")

_METADATA = "~zarr/"
_DIMENSIONS = "~dimensions/"
_LOOSE = "~loose_keys"
"""Some chunk may lie outside all arrays, so the metadata does not tell what a group holds."""

_METADATA_NAMES = {"zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata"}
_KEY_BYTES_MAX = 500

# Up to these, chunks travel in the transaction itself.
_INLINE_BYTES_MAX = 8 << 20
_INLINE_EDITS_MAX = 10_000


def describes_store(prop: str) -> bool:
    return prop.startswith((_METADATA, _DIMENSIONS)) or prop == _LOOSE


def _folder(key: str) -> str:
    return key[: key.rfind("/") + 1]


def _is_metadata(key: str) -> bool:
    return key.rpartition("/")[2] in _METADATA_NAMES


def _dimensions(key: str, document: bytes) -> list[str] | None:
    """What merges need to know of an array. None for any other metadata."""
    if key.endswith(".zarray"):
        return []
    try:
        array = json.loads(document)
        if key.endswith("zarr.json") and array["node_type"] == "array":
            named = zip(array.get("dimension_names") or (), array["shape"], strict=False)
            return [f"{name}={length}" for name, length in named if name is not None]
    except (ValueError, TypeError, KeyError):
        pass
    return None


class Layout:
    """What a store's entity says of it."""

    def __init__(self, props: dict[str, Any], is_kept: bool = False) -> None:
        self.documents: dict[str, str | bytes] = _named(props, _METADATA)
        self.arrays = {_folder(key): key for key in _named(props, _DIMENSIONS)}
        """The key of each array's metadata, by its folder."""
        self.is_loose = _LOOSE in props
        self.is_kept = is_kept

    def array_of(self, key: str) -> str | None:
        """The folder of the array that the key lies in."""
        ends = [0] + [index + 1 for index, each in enumerate(key) if each == "/"]
        return next((key[:end] for end in ends if key[:end] in self.arrays), None)


def _named(props: dict[str, Any], prefix: str) -> dict[str, Any]:
    return {name[len(prefix) :]: value for name, value in props.items() if name.startswith(prefix)}


class Keys:
    """Reads a store. All calls block, and may be made from several threads."""

    id: str

    def identity(self) -> object:
        """Equal for two that always hold the same."""
        raise NotImplementedError

    def layout(self) -> Layout:
        raise NotImplementedError

    def reading(self, reads: "Callable[[Transaction], T]") -> T:
        raise NotImplementedError

    def read(self, key: str, start: int = 0, end: int | None = None) -> tuple[bytes, int] | None:
        """A slice of the value, and the size of the whole."""
        if not _is_metadata(key):
            return self.reading(lambda tx: _chunks.read(tx, self.id, "/" + key, start, end))
        stored = self.layout().documents.get(key)
        document = stored.encode() if isinstance(stored, str) else stored
        return None if document is None else (document[start:end], len(document))

    def keys(self, prefix: str) -> Iterator[str]:
        layout = self.layout()
        yield from [key for key in list(layout.documents) if key.startswith(prefix)]
        holds_array = any(array.startswith(prefix) for array in list(layout.arrays))
        if holds_array or layout.is_loose or layout.array_of(prefix) is not None:
            yield from self._chunk_keys(prefix)

    def children(self, folder: str) -> list[str]:
        layout = self.layout()
        keys = [key for key in list(layout.documents) if key.startswith(folder)]
        if layout.is_loose or layout.array_of(folder) is not None:
            keys += self._chunk_keys(folder)
        return sorted({key[len(folder) :].partition("/")[0] for key in keys})

    def _chunk_keys(self, prefix: str) -> list[str]:
        def listed(tx: "Transaction") -> list[str]:
            slots = (link.key for link in tx.links_from(self.id, _chunks.TYPE))
            return [slot[1:] for slot in slots if slot.startswith("/" + prefix)]

        return self.reading(listed)


class SnapshotKeys(Keys):
    def __init__(self, branch: "Branch", id: str, stamp: int, props: dict[str, Any] | None) -> None:
        if props is None:
            raise NotFound(f"there is no store {id!r} on the branch {branch.name!r}")
        self.branch, self.id, self.stamp = branch, id, stamp
        self._layout = Layout(props)

    @classmethod
    def at(cls, branch: "Branch", id: str, when: "When | None") -> "SnapshotKeys":
        stamp = branch._snapshot(when).stamp
        entity = _chunks.at_stamp(branch, stamp, lambda tx: tx.get(id))
        return cls(branch, id, stamp, None if entity is None else entity.props)

    def __repr__(self) -> str:
        return f"{self.id!r} of {self.branch.name}@{self.stamp}"

    def identity(self) -> object:
        return self.branch._nodes.config, self.branch._ref, self.id, self.stamp

    def layout(self) -> Layout:
        return self._layout

    def reading(self, reads: "Callable[[Transaction], T]") -> T:
        return _chunks.at_stamp(self.branch, self.stamp, reads)


class TransactionKeys(Keys):
    """Each write is an edit of the transaction at once, so it keeps its place among the others."""

    def __init__(self, tx: "Transaction", id: str) -> None:
        self.tx, self.id = tx, id
        self._lock = threading.RLock()
        self._layout = Layout({})
        self._edits_seen = -1
        self._prepared: set[str | None] = set()

    def __repr__(self) -> str:
        return f"{self.id!r} in a transaction on {self.tx._branch.name}"

    def identity(self) -> object:
        return self.tx, self.id

    def layout(self) -> Layout:
        with self._lock:
            if self._edits_seen != self.tx._edit_count:  # Any other edit may have changed it.
                self._edits_seen = self.tx._edit_count
                entity = self.tx.get(self.id)
                self._layout = Layout(entity.props, entity.kept) if entity else Layout({})
                self._prepared = set()
            return self._layout

    def reading(self, reads: "Callable[[Transaction], T]") -> T:
        return reads(self.tx)

    def write(self, key: str, value: bytes | None) -> None:
        """None deletes the key."""
        if len(_values.text("a key", key).encode()) > _KEY_BYTES_MAX:
            raise InvalidArgument(f"the key {key!r} has over 500 bytes; choose shorter names")
        if _is_metadata(key):
            self._editing(lambda layout: self._write_metadata(layout, key, value))
        elif value is None:
            self._editing(lambda layout: self._fill(layout, key, ""))
        elif self._has_room_for(value):
            chunk = _chunks.data_id("/" + key, value)
            self._editing(lambda layout: self._fill(layout, key, chunk, value))
        else:
            chunk = self._upload(key, value)
            self._editing(lambda layout: self._fill(layout, key, chunk))

    def write_if_missing(self, key: str, value: bytes) -> None:
        with self._lock:
            if self.read(key, 0, 0) is None:
                self.write(key, value)

    def clear(self, folder: str) -> None:
        def edits(layout: Layout) -> None:
            self._prepare(layout, None)
            _chunks.edit(self.tx, EditChunks(id=self.id, clear="/" + folder))
            for described in (layout.documents, layout.arrays):
                for key in [key for key in described if key.startswith(folder)]:
                    del described[key]

        self._editing(edits)

    def _has_room_for(self, value: bytes) -> bool:
        return (
            len(value) <= _chunks.BYTES
            and self.tx._edit_bytes + len(value) <= _INLINE_BYTES_MAX
            and self.tx._edit_count < _INLINE_EDITS_MAX
        )

    def _upload(self, key: str, value: bytes) -> str:
        self.tx._require_open()
        # Once it has read, the open transaction keeps the collector from all that is made later.
        self.layout()
        upload = _chunks.Upload(self.tx._branch)
        try:
            upload.write(memoryview(value))
            return upload.finish("/" + key).id
        finally:
            upload.close()

    def _editing(self, edits: Callable[[Layout], None]) -> None:
        with self._lock:
            edits(self.layout())
            self._edits_seen = self.tx._edit_count

    def _prepare(self, layout: Layout, relied_on: str | None) -> None:
        """Makes the entity, and has the commit check that this metadata is still as it was read."""
        if relied_on in self._prepared:
            return
        edit = EditChunks(id=self.id)
        edit.prepare.type = "Store"
        if relied_on is not None:
            expected = {_METADATA + relied_on: layout.documents.get(relied_on)}
            _values.encode_props(expected, edit.prepare.expected)
        _chunks.edit(self.tx, edit)
        if not layout.is_kept:  # A node of release 0.6.0 keeps only what it makes.
            self.tx.keep(self.id)
            layout.is_kept = True
        self._prepared |= {relied_on, None}

    def _write_metadata(self, layout: Layout, key: str, value: bytes | None) -> None:
        document: str | bytes | None = value
        if value is not None and value.isascii():  # As text, a diff can show it.
            document = value.decode()
        self._prepare(layout, key)
        if document == layout.documents.get(key):  # A write would conflict with all readers.
            return
        dimensions = None if value is None else _dimensions(key, value)
        self.tx._describe_store(self.id, {_METADATA + key: document, _DIMENSIONS + key: dimensions})
        if document is None:
            del layout.documents[key]
        else:
            layout.documents[key] = document
        if dimensions is not None:
            layout.arrays[_folder(key)] = key
        elif layout.arrays.get(_folder(key)) == key:
            del layout.arrays[_folder(key)]
            self._loosen(layout)

    def _fill(self, layout: Layout, key: str, chunk: str, inline: bytes | None = None) -> None:
        array = layout.array_of(key)
        self._prepare(layout, None if array is None else layout.arrays[array])
        if array is None and chunk:
            self._loosen(layout)
        if inline is not None:
            self.tx.put(chunk, _chunks.TYPE, content=inline)
            self.tx._inline_chunks = min(self.tx._inline_chunks + 1, _INLINE_EDITS_MAX // 2)
        _chunks.edit(self.tx, EditChunks(id=self.id, set=Slot(key="/" + key, chunk=chunk)))

    def _loosen(self, layout: Layout) -> None:
        if not layout.is_loose:
            self.tx._describe_store(self.id, {_LOOSE: True})
            layout.is_loose = True
