"""Files and stores under writers that know nothing of them."""

import gc
import gzip
import io
import os
import random
import subprocess
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
import zarr
from cluster import LAUNCHER, Cluster
from zarr.codecs import GzipCodec

from branchgraph import (
    Branch,
    ConditionFailed,
    Database,
    InvalidArgument,
    MergeConflict,
    Transaction,
)
from branchgraph._store import TransactionKeys

MIB = 1 << 20


def content(version: int) -> tuple[bytes, list[int]]:
    """The file and the array. Of the latter's chunks, one of only zeros is not stored."""
    values = [[1, 2, 3, 4], [0, 0, 5, 6, 7, 8]][version]
    return random.Random(version).randbytes((2 + version) * MIB + 5), values


def write(branch: Branch, version: int) -> None:
    data, values = content(version)
    with branch.open("dem", "wb") as file:
        file.write(data)
    with branch.transaction() as tx:
        zarr.create_array(tx.store("results"), data=np.array(values), chunks=(2,), overwrite=True)


def array(owner: Branch | Transaction) -> "zarr.Array":  # type: ignore[type-arg]
    return zarr.open_array(owner.store("results"), mode="r" if isinstance(owner, Branch) else "r+")


def holds(branch: Branch, version: int) -> bool:
    with branch.open("dem") as file:
        return (file.read(), np.asarray(array(branch)[:]).tolist()) == content(version)


def exported(cluster: Cluster, branch: Branch, folder: Path, kind: str = "jsonl") -> list[str]:
    cluster.ask("export", "--branch", branch.name, "--out", str(folder), "--format", kind)
    return ["--entities", f"{folder}/entities.{kind}", "--links", f"{folder}/links.{kind}"]


def test_frames_that_are_written_back_leave_them_alone(branch: Branch) -> None:
    write(branch, 0)
    entities, links = branch.run(lambda tx: (tx.entities_frame(), tx.links_frame()))
    write(branch, 1)
    branch.write_frame(entities.assign(state="seen"))
    branch.write_links(links)
    assert holds(branch, 1)
    assert set(branch.run(lambda tx: tx.entities_frame("File")).state) == {"seen"}


@pytest.mark.parametrize(
    ("kind", "options"),
    [("jsonl", []), ("jsonl", ["--replace-all"]), ("parquet", ["--replace"])],
)
def test_an_import_replaces_them_whole(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, kind: str, options: list[str]
) -> None:
    copy = db.branch("main").fork(branch.name + "-copy")
    exports = []
    for version in (0, 1):
        write(branch, version)
        exports.append(exported(cluster, branch, tmp_path / str(version), kind))
    for version in (0, 1, 0):
        cluster.ask("import", "--branch", copy.name, *exports[version], "--no-attach", *options)
        assert holds(copy, version)


@pytest.mark.parametrize("options", [[], ["--part", "1/1", "--no-attach"]])
def test_an_import_without_their_links_writes_nothing(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, options: list[str]
) -> None:
    copy = db.branch("main").fork(branch.name + "-copy")
    before = copy.digest().digest
    save(branch, "q", range(4))
    entities = exported(cluster, branch, tmp_path)[:2]
    command = [str(LAUNCHER), "import", "--branch", copy.name, "--config", str(cluster.config)]
    done = subprocess.run([*command, *entities, *options], capture_output=True, check=False)
    assert b"is a file or store" in done.stderr and copy.digest().digest == before


@pytest.mark.parametrize(
    "options",
    [
        [],
        pytest.param(
            ["--part", "1/1"],
            marks=pytest.mark.xfail(strict=True, reason="no part sees a row beside its links"),
        ),
    ],
)
def test_an_import_that_lacks_a_files_link_writes_nothing(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, options: list[str]
) -> None:
    copy = db.branch("main").fork(branch.name + "-copy")
    before = copy.digest().digest
    write(branch, 0)
    entities = exported(cluster, branch, tmp_path / "export")[:2]
    (tmp_path / "links.csv").write_text("source,type,target\na,to,b\n")
    command = [str(LAUNCHER), "import", "--branch", copy.name, "--config", str(cluster.config)]
    links = ["--links", f"{tmp_path}/links.csv", "--no-attach"]
    done = subprocess.run([*command, *entities, *links, *options], capture_output=True, check=False)
    assert b"is a file or store" in done.stderr and copy.digest().digest == before


def test_parts_that_go_by_commits_carry_them(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path
) -> None:
    copy = db.branch("main").fork(branch.name + "-copy")
    write(branch, 0)
    files = [*exported(cluster, branch, tmp_path), "--no-attach"]
    cluster.ask("import", "--branch", copy.name, *files, "--part", "1/1", "--missing", "skip")
    assert holds(copy, 0)


def test_a_table_that_replaces_all_leaves_them_alone(
    cluster: Cluster, branch: Branch, tmp_path: Path
) -> None:
    write(branch, 0)
    (tmp_path / "e.jsonl").write_text('{"id": "dem", "props": {"by": "ann"}}\n{"id": "a"}\n')
    (tmp_path / "l.csv").write_text("source,type,target,key\ndem,of,a,0\na,~chunk,dem,1\n")
    files = ["--entities", f"{tmp_path}/e.jsonl", "--links", f"{tmp_path}/l.csv"]
    cluster.ask("import", "--branch", branch.name, *files, "--replace-all")
    assert holds(branch, 0)


@pytest.mark.parametrize("deletes", ["source", "target"])
def test_a_write_of_fill_values_conflicts_with_a_delete(branch: Branch, deletes: str) -> None:
    write(branch, 0)
    fork = branch.fork(branch.name + "-fork")
    deleter, writer = (fork, branch) if deletes == "source" else (branch, fork)
    deleter.run(lambda tx: tx.delete("results"))
    with writer.transaction() as tx:
        array(tx)[:2] = 0
    with pytest.raises(MergeConflict):
        fork.merge_into(branch)
    fork.merge_into(branch, prefer="target" if deletes == "source" else "source")
    assert np.asarray(array(branch)[:]).tolist() == [0, 0, 3, 4]


def test_metadata_that_equals_the_snapshots_is_still_a_condition(branch: Branch) -> None:
    write(branch, 0)
    branch.run(lambda tx: array(tx).attrs.update(state="draft"))
    late = branch.transaction("weak")
    stale = array(late)
    branch.run(lambda tx: array(tx).attrs.update(state="approved"))
    stale.attrs.update(state="draft")
    with pytest.raises(ConditionFailed):
        late.commit()


def test_a_write_keeps_a_store_that_was_released_since_its_snapshot(branch: Branch) -> None:
    write(branch, 0)
    with branch.transaction("weak") as tx:
        values = array(tx)
        branch.run(lambda other: other.release("results"))
        values[:2] = 9
    assert [each.kept for each in branch.run(lambda tx: list(tx.scan("Store")))] == [True]


def test_two_stores_of_one_id_share_what_they_know(branch: Branch) -> None:
    with branch.transaction() as tx:
        one, other = tx.store("results"), tx.store("results")
        assert one._keys is other._keys is not tx.store("others")._keys


def in_a_wrapper(file: io.BufferedIOBase) -> None:
    with io.TextIOWrapper(file) as text:  # type: ignore[type-var]
        text.write("half")
        raise KeyError


def with_finally(file: io.BufferedIOBase) -> None:
    try:
        file.write(b"half")
        raise KeyError
    finally:
        file.close()


def in_a_wrapper_that_is_dropped(file: io.BufferedIOBase) -> None:
    text = io.TextIOWrapper(file)  # type: ignore[type-var]
    text.write("half")
    raise KeyError


@pytest.mark.parametrize("failing", [in_a_wrapper, with_finally, in_a_wrapper_that_is_dropped])
def test_a_write_that_an_exception_interrupts_commits_nothing(
    branch: Branch, failing: Callable[[io.BufferedIOBase], None]
) -> None:
    try:
        raise ValueError
    except ValueError:  # One that was there before the file does not count.
        with io.TextIOWrapper(branch.open("note", "wb")) as text:
            text.write("whole")
    with suppress(KeyError):
        failing(branch.open("note", "wb"))
    gc.collect()
    assert branch.run(lambda tx: tx.read_content("note")) == b"whole"


def test_a_file_that_is_closed_in_a_handler_is_stored_or_raises(branch: Branch) -> None:
    file = branch.open("note", "wb")
    try:
        file.write(b"whole")
        next(iter(()))
    except StopIteration:
        file.close()
    assert branch.run(lambda tx: tx.read_content("note")) == b"whole"

    file = branch.open("note", "wb")
    with pytest.raises(EOFError):
        try:
            file.write(b"half")
            raise EOFError
        except EOFError:
            file.close()
    assert branch.run(lambda tx: tx.read_content("note")) == b"whole"


def test_old_props_that_are_written_back_beside_an_append_do_not_undo_it(branch: Branch) -> None:
    write(branch, 0)
    with branch.transaction() as tx:
        old = tx.get("results")
        array(tx).append(np.array([5, 6]))
        new = tx.get("results")
        assert old is not None and new is not None
        with pytest.raises(InvalidArgument, match="has a store"):
            tx.set("results", {**old.props, "note": 1})
        with pytest.raises(InvalidArgument, match="has a store"):
            tx.put("results", props=old.props)
        tx.set("results", {**new.props, "note": 1})
    assert np.asarray(array(branch)[:]).tolist() == [1, 2, 3, 4, 5, 6]


@pytest.mark.xfail(strict=True, reason="a commit that edits a store's chunks may set its metadata")
def test_nor_do_old_props_that_are_written_back_before_a_write_of_chunks(branch: Branch) -> None:
    write(branch, 0)
    old = branch.run(lambda tx: tx.get("results"))
    assert old is not None
    branch.run(lambda tx: array(tx).append(np.array([5, 6])))
    with suppress(InvalidArgument), branch.transaction() as tx:
        tx.set("results", old.props)
        array(tx)[:2] = [1, 2]
    assert np.asarray(array(branch)[:]).tolist() == [1, 2, 3, 4, 5, 6]


def test_file_get_keeps_the_mode_and_writes_only_the_bytes(
    cluster: Cluster, branch: Branch, tmp_path: Path
) -> None:
    write(branch, 0)
    private = tmp_path / "dem"
    private.touch(0o600)
    cluster.ask("file", "get", "dem", str(private), "--branch", branch.name)
    assert (os.stat(private).st_mode & 0o777, private.read_bytes()) == (0o600, content(0)[0])
    command = [str(LAUNCHER), "file", "get", "dem", "/dev/stdout", "--branch", branch.name]
    assert subprocess.check_output([*command, "--config", str(cluster.config)]) == content(0)[0]


def test_history_has_each_files_own_size_and_hash(branch: Branch) -> None:
    write(branch, 0)
    write(branch, 1)
    states = [each.after for each in branch.history("dem") if each.after]
    assert [each.content_size for each in states] == [3 * MIB + 5, 2 * MIB + 5]
    assert states[0].content_hash != states[1].content_hash


@pytest.mark.xfail(strict=True, reason="a history leaves out links, and so an array's chunks")
def test_history_has_a_commit_that_wrote_only_chunks(branch: Branch) -> None:
    write(branch, 0)
    with branch.transaction() as tx:
        array(tx)[:2] = 9
    assert tx.stamp in [each.stamp for each in branch.history("results")]


@pytest.mark.parametrize("other_side", [0, 1])
def test_equal_bytes_are_equal_however_they_are_stored(branch: Branch, other_side: int) -> None:
    with branch.open("dem", "wb") as file:
        file.write(content(0)[0] if other_side else b"first")
    fork = branch.fork(branch.name + "-fork")
    fork.run(lambda tx: tx.set_content("dem", content(0)[0]))
    with branch.open("dem", "wb") as file:
        file.write(content(other_side)[0])
    assert len(list(branch.diff(fork))) == other_side
    fork.merge_into(branch)
    assert branch.run(lambda tx: tx.read_content("dem")) == content(other_side)[0]


def save(branch: Branch, name: str, hours: range, **options: Any) -> None:
    values = xarray.Dataset({name: ("hour", [float(each) for each in hours])})
    with branch.transaction() as tx:
        values.to_zarr(tx.store("results"), **options)


@pytest.mark.parametrize(("group", "format"), [("levels", 3), (None, 2), ("a/b", 2)])
def test_lengths_conflict_across_groups_and_in_zarr_2(
    branch: Branch, group: str | None, format: int
) -> None:
    save(branch, "q", range(4), zarr_format=format)
    fork = branch.fork(branch.name + "-fork")
    save(fork, "q", range(2), append_dim="hour", zarr_format=format)
    save(branch, "h", range(4), mode="a", group=group, zarr_format=format)
    for source, target in ((fork, branch), (branch, fork)):
        assert source.merge_into(target, dry_run=True).conflict_count == 1
    fork.merge_into(branch, prefer="source")
    store: Any = branch.store("results")
    tree = xarray.open_datatree(store, engine="zarr", chunks=None)
    assert tree.sizes["hour"] == 6


@pytest.mark.parametrize("length", [3, 200_000])
@pytest.mark.parametrize("last_hour", [3, 9])
def test_the_time_in_a_gzip_header_is_no_difference(
    db: Database, branch: Branch, last_hour: int, length: int
) -> None:
    forks = branch.fork_many([branch.name + "-a", branch.name + "-b"])
    for time, (fork, last) in enumerate(zip(forks, (3, last_hour), strict=True)):
        hours = np.append(np.random.default_rng(0).integers(1 << 62, size=length - 1), last)
        with fork.transaction() as tx:
            data = xarray.Dataset({"q": ("hour", [1.0] * length)}, {"hour": hours})
            encoding = {"hour": {"compressors": [GzipCodec()], "chunks": [length]}}
            data.to_zarr(tx.store("results"), encoding=encoding)
            chunk = gzip.compress(hours.tobytes(), mtime=time + 1)
            TransactionKeys(tx, "results").write("hour/c/0", chunk)
    assert forks[0].merge_into(forks[1], dry_run=True).conflict_count == (last_hour != 3)
    with nullcontext() if last_hour == 3 else pytest.raises(InvalidArgument, match="differ"):
        assert xarray.open_zarr(db.store(forks, "results"), chunks=None).q.shape == (2, length)


def test_a_chunk_counts_as_one_edit(branch: Branch) -> None:
    with branch.transaction("weak") as tx:
        keys = TransactionKeys(tx, "results")
        for number in range(1000):
            keys.write(f"c/{number}", b"1")
        for _ in range(98_990):
            tx.keep("results")
    assert tx.stamp


def test_cached_frames_follow_the_parents_chunks(branch: Branch) -> None:
    for version in (0, 1):
        write(branch, version)
        with branch.fork(f"{branch.name}-{version}").transaction() as tx:
            ids = {each.id for each in tx.scan()}
            assert set(tx.entities_frame().index) == ids
            targets = {link.target for id in ids for link in tx.links_from(id)}
            assert set(tx.links_frame().target) == targets
