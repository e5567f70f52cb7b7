"""Zarr's view of a store."""

import asyncio
import secrets
import weakref
from collections.abc import AsyncIterator, Iterable
from itertools import islice
from typing import Any

from branchgraph._errors import InvalidArgument
from branchgraph._store import Keys, TransactionKeys

try:
    from zarr.abc.store import (
        ByteRequest,
        OffsetByteRequest,
        RangeByteRequest,
        Store,
        SuffixByteRequest,
    )
    from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
except ImportError as error:
    raise ImportError("stores need Zarr 3: pip install 'branchgraph[zarr]'") from error

_KEYS_AT_ONCE = 1000

_pickled: "weakref.WeakValueDictionary[str, TransactionKeys]" = weakref.WeakValueDictionary()


class ZarrStore(Store):
    """A Zarr 3 store: of a transaction, or read-only of one snapshot or of many branches."""

    supports_listing = True
    # A copy of all arrays' metadata would be wrong after a merge, and one read fetches it anyway.
    supports_consolidated_metadata = False

    def __init__(self, keys: Keys, read_only: bool = False) -> None:
        super().__init__(read_only=read_only)
        self._keys = keys

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ZarrStore) and self._keys.identity() == other._keys.identity()

    def __hash__(self) -> int:
        return hash(self._keys.identity())

    def __repr__(self) -> str:
        return f"ZarrStore({self._keys})"

    def __reduce__(self) -> tuple[Any, ...]:
        if not isinstance(self._keys, TransactionKeys):
            return ZarrStore, (self._keys, self.read_only)
        name = secrets.token_hex(16)
        _pickled[name] = self._keys
        return _unpickle, (name, self.read_only)

    @property
    def supports_writes(self) -> bool:
        return isinstance(self._keys, TransactionKeys)

    @property
    def supports_deletes(self) -> bool:
        return self.supports_writes

    def with_read_only(self, read_only: bool = False) -> "ZarrStore":
        if not read_only and not self.supports_writes:
            raise InvalidArgument("a snapshot is read-only; write to a transaction's store")
        return ZarrStore(self._keys, read_only)

    def get_sync(
        self,
        key: str,
        *,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        found = self._keys.read(key, *_bounds(byte_range))
        buffers = (prototype or default_buffer_prototype()).buffer
        return None if found is None else buffers.from_bytes(found[0])

    def set_sync(self, key: str, value: Buffer) -> None:
        self._writer().write(key, value.to_bytes())

    def delete_sync(self, key: str) -> None:
        self._writer().write(key, None)

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        return await asyncio.to_thread(
            self.get_sync, key, prototype=prototype, byte_range=byte_range
        )

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, part) for key, part in key_ranges))

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(self._keys.read, key, 0, 0) is not None

    async def getsize(self, key: str) -> int:
        found = await asyncio.to_thread(self._keys.read, key, 0, 0)
        if found is None:
            raise FileNotFoundError(key)
        return found[1]

    async def is_empty(self, prefix: str) -> bool:
        return await asyncio.to_thread(next, self._keys.keys(_as_folder(prefix)), None) is None

    async def set(self, key: str, value: Buffer) -> None:
        await asyncio.to_thread(self.set_sync, key, value)

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        await asyncio.to_thread(self._writer().write_if_missing, key, value.to_bytes())

    async def delete(self, key: str) -> None:
        await asyncio.to_thread(self.delete_sync, key)

    async def delete_dir(self, prefix: str) -> None:
        await asyncio.to_thread(self._writer().clear, _as_folder(prefix))

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        keys = self._keys.keys(prefix)
        while some := await asyncio.to_thread(lambda: [*islice(keys, _KEYS_AT_ONCE)]):
            for key in some:
                yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        for name in await asyncio.to_thread(self._keys.children, _as_folder(prefix)):
            yield name

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    def _writer(self) -> TransactionKeys:
        self._check_writable()
        assert isinstance(self._keys, TransactionKeys)
        return self._keys


def _as_folder(prefix: str) -> str:
    return prefix.rstrip("/") + "/" if prefix.strip("/") else ""


def _bounds(wanted: ByteRequest | None) -> tuple[int, int | None]:
    match wanted:
        case None:
            return 0, None
        case RangeByteRequest():
            return int(wanted.start), int(wanted.end)
        case OffsetByteRequest():
            return int(wanted.offset), None
        case SuffixByteRequest():
            return (-int(wanted.suffix), None) if wanted.suffix else (0, 0)
    raise TypeError(f"Unexpected byte_range, got {wanted}.")


def _unpickle(name: str, read_only: bool) -> ZarrStore:
    keys = _pickled.get(name)
    if keys is None:
        raise InvalidArgument(
            "a transaction's store is tied to its process; give each process its own transaction"
        )
    return ZarrStore(keys, read_only)
