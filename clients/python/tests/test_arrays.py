"""Zarr stores, through Zarr's own tests and through xarray."""

import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import xarray
import zarr
from zarr.codecs import TransposeCodec
from zarr.core.buffer import Buffer, cpu
from zarr.testing.store import StoreTests

from branchgraph import (
    ArrayChange,
    Branch,
    ConditionFailed,
    Database,
    EntityChange,
    InvalidArgument,
    MergeConflict,
    NotFound,
    _chunks,
    _store,
)
from branchgraph._store import TransactionKeys
from branchgraph._zarr import ZarrStore

pytestmark = pytest.mark.filterwarnings("error::zarr.errors.ZarrUserWarning")


class TestByZarr(StoreTests[ZarrStore, cpu.Buffer]):
    store_cls = ZarrStore
    buffer_cls = cpu.Buffer

    @pytest.fixture(params=["inline", "uploaded"])
    def store_kwargs(self, branch: Branch, request: Any, monkeypatch: Any) -> Iterator[Any]:
        if request.param == "uploaded":
            monkeypatch.setattr(_store, "_INLINE_EDITS_MAX", 0)
            monkeypatch.setattr(_chunks, "BYTES", 3)
        with branch.transaction() as tx:
            yield {"keys": TransactionKeys(tx, "results")}

    async def set(self, store: ZarrStore, key: str, value: Buffer) -> None:
        assert isinstance(store._keys, TransactionKeys)
        store._keys.write(key, value.to_bytes())

    async def get(self, store: ZarrStore, key: str) -> Buffer:
        found = store._keys.read(key)
        assert found is not None
        return cpu.Buffer.from_bytes(found[0])

    def test_store_repr(self, store: ZarrStore) -> None:
        assert repr(store).startswith("ZarrStore('results' in a transaction on ")

    def test_store_supports_writes(self, store: ZarrStore) -> None:
        assert store.supports_writes

    def test_store_supports_listing(self, store: ZarrStore) -> None:
        assert store.supports_listing


def flows(hours: range, offset: float = 0, name: str = "q") -> xarray.Dataset:
    values = np.add.outer(np.array(hours) * 10.0, np.arange(4)) + offset
    coordinates = {"time": np.array(hours), "reach": np.arange(4)}
    return xarray.Dataset({name: (("time", "reach"), values)}, coordinates)


def save(branch: Branch, data: xarray.Dataset, **options: Any) -> int:
    if not options:
        chunked = {name: {"chunks": (2, 2)} for name in data.data_vars}
        options = {"mode": "w", "encoding": {**chunked, "time": {"chunks": (2,)}}}
    with branch.transaction() as tx:
        data.to_zarr(tx.store("results"), **options)
    assert tx.stamp is not None
    return tx.stamp


def load(branch: Branch, at: int | None = None) -> Any:
    return xarray.open_zarr(branch.store("results", at=at), chunks=None).load()


def patch(branch: Branch, hours: range, offset: float) -> None:
    save(branch, flows(hours, offset).drop_vars("reach"), region="auto")


def joined(*parts: xarray.Dataset) -> xarray.Dataset:
    return xarray.concat(parts, "time")


@pytest.fixture
def fork(branch: Branch) -> Branch:
    save(branch, flows(range(4)))
    return branch.fork(branch.name + "-fork")


def test_appends_and_regions_store_only_their_chunks(branch: Branch, fork: Branch) -> None:
    appended = save(fork, flows(range(4, 6)), append_dim="time")
    patch(fork, range(2), 0.5)
    assert load(fork, appended).identical(flows(range(6)))
    assert load(fork).identical(joined(flows(range(2), 0.5), flows(range(2, 6))))
    assert load(branch).identical(flows(range(4)))
    (last,), (first,) = (list(commit.changes) for commit in fork.log())
    assert isinstance(first, EntityChange) and isinstance(last, EntityChange)
    assert first.arrays == (ArrayChange("q", 2, 0), ArrayChange("time", 1, 0))
    assert (last.arrays, last.before) == ((ArrayChange("q", 2, 0),), last.after)


def test_arrays_beyond_a_transactions_size_commit_with_its_edits(branch: Branch) -> None:
    values = np.random.default_rng(1).integers(0, 255, (70, 1 << 20), dtype="u1")
    with branch.transaction() as tx:
        tx.set("a", {"state": "done"})
        array = zarr.create_array(
            tx.store("big"), data=values, chunks=(1, 1 << 18), shards=(5, 1 << 20), compressors=None
        )
        assert np.array_equal(array[68:, 5:9], values[68:, 5:9])
        with pytest.raises(NotFound):
            branch.store("big")
    assert {each.id for each in branch.changes(tx.stamp or 0)} == {"a", "big"}  # type: ignore[union-attr]
    stored = zarr.open_array(pickle.loads(pickle.dumps(branch.store("big"))), mode="r")
    assert np.array_equal(stored[:], values)


def test_a_store_follows_the_transactions_other_edits(fork: Branch) -> None:
    with fork.transaction() as tx:
        store = tx.store("results")
        assert xarray.open_zarr(store, chunks=None).identical(flows(range(4)))
        tx.delete("results")
        flows(range(2), name="h").to_zarr(store, mode="w-")
    assert load(fork).identical(flows(range(2), name="h"))


@pytest.mark.parametrize("isolation", ["strong", "weak"])
def test_writers_of_different_regions_do_not_conflict(fork: Branch, isolation: Any) -> None:
    first, second = fork.transaction(isolation), fork.transaction(isolation)
    for tx, hours in ((first, range(2)), (second, range(2, 4))):
        region = {"time": slice(hours.start, hours.stop)}
        flows(hours, 0.5).drop_vars(["reach", "time"]).to_zarr(tx.store("results"), region=region)
    first.commit()
    second.commit()
    assert load(fork).identical(flows(range(4), 0.5))


def test_a_weak_writer_replaces_chunks_but_never_under_other_metadata(fork: Branch) -> None:
    early, late, misfit = (fork.transaction("weak") for _ in range(3))
    for number, tx in enumerate((early, late, misfit)):
        zarr.open_array(tx.store("results"), path="q")[:2] = number
    early.commit()
    late.commit()
    assert (load(fork).q[:2] == 1).all()
    save(fork, flows(range(4)).astype("i2"))
    with pytest.raises(ConditionFailed):
        misfit.commit()


def test_a_review_from_two_bases_counts_only_new_chunks(branch: Branch, fork: Branch) -> None:
    patch(fork, range(2), 0.5)
    reviewed = fork.tag("reviewed")
    patch(branch, range(2, 4), 0.25)
    branch.merge_into(fork)
    fork.merge_into(branch, at=reviewed)
    assert list(branch.diff(fork, from_base=True)) == []

    patch(fork, range(2), 0.75)
    [change] = branch.diff(fork, from_base=True)
    assert isinstance(change, EntityChange)
    assert change.arrays == (ArrayChange("q", 2, 0),)


def test_edits_of_different_chunks_and_new_arrays_merge(branch: Branch, fork: Branch) -> None:
    patch(fork, range(2), 0.5)
    patch(branch, range(2, 4), 0.25)
    save(fork, flows(range(4), name="h"), mode="a")
    save(branch, flows(range(4), name="v"), mode="a")
    result = fork.merge_into(branch)
    assert (result.entities, result.links, result.conflicts) == (1, 0, [])
    assert load(branch).q.identical(joined(flows(range(2), 0.5), flows(range(2, 4), 0.25)).q)
    assert set(load(branch).data_vars) == {"q", "h", "v"}


@pytest.mark.parametrize("prefer", ["source", "target"])
@pytest.mark.parametrize("in_target", ["q", "time"])
def test_an_append_is_never_mixed_with_arrays_of_the_old_length(
    branch: Branch, fork: Branch, prefer: Any, in_target: str
) -> None:
    save(fork, flows(range(4, 6)), append_dim="time")
    if in_target == "q":
        patch(branch, range(2), 0.5)
    else:
        save(branch, flows(range(4), name="h"), mode="a")
    wanted = load(fork if prefer == "source" else branch)
    with pytest.raises(MergeConflict) as refusal:
        fork.merge_into(branch)
    assert [(c["kind"], c["name"]) for c in refusal.value.result.conflicts] == [
        ("array", in_target)
    ]
    fork.merge_into(branch, prefer=prefer)
    assert load(branch).identical(wanted)


@pytest.mark.parametrize(
    "encoding",
    [
        {"chunks": (2, 2)},
        {"chunks": (1, 2), "shards": (2, 4), "filters": [TransposeCodec(order=(1, 0))]},
        {"chunks": (3, 3), "chunk_key_encoding": {"name": "v2", "separator": "."}},
    ],
)
def test_many_branches_make_one_dataset(db: Database, branch: Branch, encoding: Any) -> None:
    names = [f"{branch.name}-{number}" for number in (10, 2, 3)]
    members = [flows(range(4), index).assign(total=index * 2.0) for index in range(3)]
    for name, member in zip(reversed(names), reversed(members), strict=True):
        save(branch.fork(name), member.assign_attrs(run=name), encoding={"q": encoding})
    store = db.store(branch.name + "-*", "results")
    wanted = xarray.concat(members, xarray.DataArray(np.array(names, object), dims="branch"))
    found = xarray.open_zarr(store, chunks=None)
    assert found.equals(wanted) and found.attrs == {} and found.q.dims[0] == "branch"
    assert found.q.sel(branch=names[1], reach=3).values.tolist() == [4, 14, 24, 34]
    stored = zarr.open_array(store, path="q", mode="r")
    assert stored.nchunks_initialized == stored.nchunks


@pytest.mark.parametrize("odd", [flows(range(6)), flows(range(1, 5)), flows(range(4), name="h")])
def test_branches_that_make_no_dataset_are_refused(
    db: Database, branch: Branch, fork: Branch, odd: xarray.Dataset
) -> None:
    save(fork, odd)
    with pytest.raises(InvalidArgument, match=fork.name):
        xarray.open_zarr(db.store(branch.name + "*", "results"), chunks=None)
