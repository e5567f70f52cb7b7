"""Files of any size, and ranges of content."""

import gc
import gzip
import io
import random
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from cluster import Cluster

import branchgraph
from branchgraph import Branch, EntityChange, InvalidArgument, MergeConflict, NotFound, _chunks

MIB = 1 << 20


def noise(size: int, seed: int = 0) -> bytes:
    return random.Random(seed).randbytes(size)


def write(branch: Branch, id: str, data: bytes) -> int:
    with branch.open(id, "wb") as file:
        file.write(data)
    assert file.stamp is not None
    return file.stamp


def read(branch: Branch, id: str, at: int | None = None) -> bytes:
    with branch.open(id, at=at) as file:
        return file.read()


def chunks(branch: Branch) -> set[str]:
    return branch.run(lambda tx: {each.id for each in tx.scan("~chunk")})


@pytest.mark.parametrize("size", [0, 1, MIB, MIB + 1, 3 * MIB, 5 * MIB + 17])
def test_a_file_reads_as_its_bytes_do(branch: Branch, size: int) -> None:
    data, draw = noise(size), random.Random(size)
    with branch.open("dem", "wb") as out:
        while out.tell() < size:
            out.write(data[out.tell() :][: draw.choice([7, 300_000, 2 * MIB])])

    def bound() -> int | None:
        return draw.choice([None, 0, MIB, -MIB, draw.randint(-size - 9, size + 9), 10**30])

    with branch.open("dem") as file, branch.transaction("weak") as tx:
        entity, whole = tx.get("dem"), tx.get("dem", content=True)
        assert entity and (entity.content_size, entity.type, entity.kept) == (size, "File", True)
        assert whole and (whole.content, whole.content_size) == (data, size)
        assert [each.content_size for each in tx.scan("File")] == [size]
        assert file.read() == data and file.seek(0, io.SEEK_END) == size
        for _ in range(12):
            start, end, at = bound(), bound(), draw.randint(0, size + 3)
            assert tx.read_content("dem", start, end) == data[start:end]
            file.seek(at)
            assert file.read(70_000) == data[at : at + 70_000]


def test_a_tree_of_several_levels(branch: Branch, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_chunks, "BYTES", 10)
    monkeypatch.setattr(_chunks, "PARTS_PER_INDEX", 3)
    fork = branch.fork(branch.name + "-fork")
    for size in (30, 31, 90, 91, 100, 275):
        data = noise(size, size)
        write(fork, "dem", data)
        fork.merge_into(branch)
        with branch.transaction() as tx:
            for start in range(0, size, 13):
                assert tx.read_content("dem", start, start + 47) == data[start : start + 47]


def test_plain_content_has_a_size_and_ranges_and_opens_as_a_file(branch: Branch) -> None:
    data = noise(2 * MIB)
    with branch.transaction() as tx:
        tx.set_content("a", data)
        assert tx.read_content("a", 4096, 8192) == data[4096:8192]
        assert [each and each.content_size for each in tx.get_many(["a", "b"])] == [2 * MIB, 0]
        with pytest.raises(NotFound):
            tx.read_content("nothing")
    assert read(branch, "a") == data
    with pytest.raises(NotFound):
        branch.open("nothing")


def test_replacing_keeps_the_entity_and_the_past(branch: Branch) -> None:
    versions = [noise(2 * MIB, 1), _chunks.STAND_IN, noise(2 * MIB, 2), b""]
    stamps = [write(branch, "a", data) for data in versions]
    assert [read(branch, "a", at) for at in stamps] == versions
    with branch.transaction() as tx:
        entity = tx.get("a", links=True)
    assert entity and (entity.type, entity.props) == ("Reach", {"flow": 1})
    assert [link.type for link in entity.links or ()] == ["flows_to"]
    write(branch, "a", versions[0])
    branch.run(lambda tx: tx.set_content("a", b"short"))
    assert read(branch, "a") == b"short"


def test_a_file_appears_only_at_a_clean_exit(branch: Branch) -> None:
    write(branch, "dem", b"old")
    with pytest.raises(KeyError), branch.open("dem", "wb") as file, io.TextIOWrapper(file) as text:
        text.write("x" * 3 * MIB)
        assert read(branch, "dem") == b"old"
        raise KeyError
    branch.open("dem", "wb").write(noise(3 * MIB))
    gc.collect()
    assert read(branch, "dem") == b"old"

    with branch.open("dem", "wb") as file, gzip.open(file, "wb") as packed:
        packed.write(noise(2 * MIB))
    assert gzip.decompress(read(branch, "dem")) == noise(2 * MIB)


def test_a_fork_stores_only_the_chunks_that_it_changes(branch: Branch) -> None:
    data = noise(6 * MIB)
    write(branch, "dem", data)
    fork = branch.fork(branch.name + "-fork")
    write(fork, "dem", data[: 2 * MIB] + b"!" + data[2 * MIB + 1 :])
    assert len(chunks(fork) - chunks(branch)) == 2  # One of data, and the index.


def test_the_log_and_a_diff_show_a_file_as_one_change(branch: Branch) -> None:
    fork = branch.fork(branch.name + "-fork")
    commits = fork.watch()
    with fork.open("dem", "wb", message="Lidar") as file:
        file.write(noise(3 * MIB))
    assert [(each.stamp, each.message) for each in fork.log()] == [(file.stamp, "Lidar")]
    for changes in (list(branch.diff(fork)), list(next(commits).changes)):
        (change,) = changes
        assert isinstance(change, EntityChange) and change.after
        assert (change.id, change.before, change.after.content_size) == ("dem", None, 3 * MIB)


@pytest.mark.parametrize("prefer", ["source", "target"])
def test_a_file_conflicts_whole(branch: Branch, prefer: Any) -> None:
    data = noise(4 * MIB)
    write(branch, "dem", data)
    fork = branch.fork(branch.name + "-fork")
    sides = {"source": b"s" + data[1:], "target": data[:-1] + b"t"}
    write(fork, "dem", sides["source"])
    write(branch, "dem", sides["target"])
    with pytest.raises(MergeConflict) as refusal:
        fork.merge_into(branch)
    assert [(c["kind"], c["id"]) for c in refusal.value.result.conflicts] == [("content", "dem")]
    fork.merge_into(branch, prefer=prefer)
    assert read(branch, "dem") == sides[prefer]


def test_a_pick_brings_the_chunks_that_were_stored_before_its_commit(branch: Branch) -> None:
    fork = branch.fork(branch.name + "-fork")
    write(fork, "other", noise(2 * MIB, 1))
    stamp = write(fork, "dem", noise(2 * MIB))
    assert fork.cherry_pick(stamp, into=branch).entities == 1
    assert read(branch, "dem") == noise(2 * MIB) and len(chunks(branch)) == 3


def test_a_chunk_cannot_be_changed(branch: Branch) -> None:
    write(branch, "dem", noise(2 * MIB))
    for chunk in chunks(branch):
        with pytest.raises(InvalidArgument, match="cannot change"), branch.transaction() as tx:
            tx.set_content(chunk, b"other")


def test_export_and_import_carry_a_file_without_keeping_its_chunks(
    cluster: Cluster, db: branchgraph.Database, branch: Branch, tmp_path: Path
) -> None:
    write(branch, "dem", noise(2 * MIB + 5))
    copy = db.branch("main").fork(branch.name + "-copy")
    cluster.ask("export", "--branch", branch.name, "--out", str(tmp_path))
    files = ["--entities", f"{tmp_path}/entities.jsonl", "--links", f"{tmp_path}/links.jsonl"]
    cluster.ask("import", "--branch", copy.name, *files)
    assert read(copy, "dem") == noise(2 * MIB + 5)
    assert not copy.run(lambda tx: [each.id for each in tx.scan("~chunk") if each.kept])
    assert not copy.run(lambda tx: [to for to in tx.links_from("root") if "~" in to.target])


def test_the_command_line_makes_the_same_chunks(
    cluster: Cluster, branch: Branch, tmp_path: Path
) -> None:
    data, given, saved = noise(3 * MIB + 5), tmp_path / "in", tmp_path / "out"
    given.write_bytes(data)
    twin = branch.fork(branch.name + "-twin")
    write(twin, "dem", data)
    on = ("--branch", branch.name)
    assert cluster.ask("file", "put", "dem", str(given), *on)["bytes"] == len(data)
    assert branch.digest().digest == twin.digest().digest
    cluster.ask("file", "get", "dem", str(saved), "--start", "7", "--end", str(2 * MIB + 9), *on)
    assert saved.read_bytes() == data[7 : 2 * MIB + 9]
    assert cluster.ask("get", "dem", "--content", str(saved), *on)["content_bytes"] == len(data)
    assert saved.read_bytes() == data


@pytest.mark.parametrize("change", ["f = {name: 'x'}", "f = g", "f += g"])
def test_setting_all_props_leaves_a_file_whole(branch: Branch, change: str) -> None:
    write(branch, "f", noise(3 * MIB))
    write(branch, "g", noise(2 * MIB, 1))
    branch.query("MATCH (f {`~id`: 'f'}), (g {`~id`: 'g'}) SET " + change)
    assert read(branch, "f") == noise(3 * MIB)


@pytest.mark.parametrize("size", [2 * MIB, None])
def test_a_file_cannot_get_another_size_than_its_chunks(branch: Branch, size: Any) -> None:
    write(branch, "f", noise(3 * MIB))
    branch.write_frame(pd.DataFrame({"~size": [size]}, ["f"]))
    with pytest.raises(InvalidArgument, match="'f' belongs to a file or store"):
        branch.run(lambda tx: tx.set("f", {"~size": size}))
    assert read(branch, "f") == noise(3 * MIB)


def test_an_old_node_does_not_pass_the_note_off_as_the_file(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    write(branch, "f", noise(2 * MIB))
    monkeypatch.setattr("branchgraph._transaction._content_size", lambda _: None)
    with pytest.raises(InvalidArgument, match="too old"):
        branch.run(lambda tx: tx.get("f", content=True))
