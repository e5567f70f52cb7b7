"""Labels, through the Python client and the command line."""

import subprocess
from pathlib import Path

import pytest
from cluster import Cluster

import branchgraph
from branchgraph import Branch, Database


def names(branches: list[Branch]) -> list[str]:
    return [branch.name.split("-")[-1] for branch in branches]


def test_labels_are_set_with_the_fork_and_changed_singly(
    cluster: Cluster, db: Database, branch: Branch
) -> None:
    wet = branch.fork(f"{branch.name}-wet", labels={"rain_mm": "40", "self": "é"})
    wet.set_labels(state="done", self=None)
    for node in range(3):
        with cluster.connect(node) as other:
            assert other.branch(wet.name).labels == {"rain_mm": "40", "state": "done"}
    assert wet.fork(f"{branch.name}-child").labels == {}
    assert wet.digest().digest == branch.digest().digest

    wet = wet.rebase()
    db.delete_branch(wet.name)
    assert db.undelete_branch(wet.name).labels == {"rain_mm": "40", "state": "done"}


def test_bad_labels_change_nothing(db: Database, branch: Branch) -> None:
    branch.set_labels(a="x" * 4095)
    for labels in ({"b": ""}, {"a": 40}, {"a": None, "a=b": "c"}, {"a": None, "": "c"}):
        with pytest.raises(branchgraph.InvalidArgument):
            branch.set_labels(**labels)
    assert branch.labels == {"a": "x" * 4095}
    with pytest.raises(branchgraph.InvalidArgument, match="4096"):
        branch.fork_many({f"{branch.name}-1": None, f"{branch.name}-2": {"a": "x" * 4096}})
    assert db.branches(f"{branch.name}-*") == []


def test_calls_select_by_labels(db: Database, branch: Branch) -> None:
    glob, done = f"{branch.name}-*", {"state": "done"}
    # More than one page of a listing.
    padded = {f"{branch.name}-p{i}": {"padding": "x" * 4000} for i in range(300)}
    one, two, *others = branch.fork_many(
        {f"{branch.name}-1": {**done, "rain": "40"}, f"{branch.name}-2": done, **padded}
    )
    assert len(db.labels(glob)) == 302
    assert db.labels(glob, where={"rain": "40"}) == {one.name: {"rain": "40", "state": "done"}}
    assert names(db.branches(glob, where=done)) == ["1", "2"]
    assert db.branches(glob, where={**done, "rain": "55"}) == []
    assert list(db.query(glob, "RETURN 1", where=done)) == [(one.name, 1), (two.name, 1)]
    assert list(db.query([two, others[0]], "RETURN 1", where=done)) == [(two.name, 1)]
    assert [row.branch for row in db.rows(glob, ["a"], where=done)] == [one.name, two.name]
    with pytest.raises(branchgraph.NotFound, match="labels"):
        db.query(glob, "RETURN 1", where={"state": "failed"})
    db.delete_branches(others)


def test_commands_select_by_labels(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path
) -> None:
    one, two, glob = (f"{branch.name}-{end}" for end in "12*")
    cluster.ask("branch", "fork", one, two, "--from", branch.name, "-l", "a=b=c", "-l", "old=")
    shown = cluster.ask("branch", "label", one, "state=done", "--remove", "old")
    assert shown["labels"] == {"a": "b=c", "state": "done"}
    done = (glob, "-l", "state=done")

    for command in (("branch", "list"), ("branch", "usage")):
        assert [row["name"] for row in cluster.ask(*command, *done)["branches"]] == [one]
    assert cluster.ask("query", "RETURN 1", "--branch", *done)["rows"] == [[one, 1]]
    assert list(cluster.ask("digest", "--branch", *done)["branches"]) == [one]
    assert [row["branch"] for row in cluster.ask("rebase", *done)["branches"]] == [one]

    sync = ("sync", "--to", str(cluster.config), "--as", "lab", "--branch")
    assert cluster.ask(*sync, *done)["branches"] == [one]
    assert db.labels(f"lab/{glob}") == {f"lab/{one}": shown["labels"]}
    with pytest.raises(branchgraph.InvalidArgument, match="mirror"):
        db.branch(f"lab/{one}").set_labels(state="new")
    assert cluster.ask(*sync, glob, "-l", "state=none", "--allow-empty")["branches"] == []

    assert cluster.ask("backup", "--out", str(tmp_path), "--branch", *done)["branches"] == [one]
    with pytest.raises(subprocess.CalledProcessError):
        cluster.ask("branch", "delete", glob, "-l", "state=none")
    assert cluster.ask("branch", "delete", *done)["names"] == [one]
    cluster.ask("restore", str(tmp_path), "--branch", one)
    assert db.labels(glob) == {one: shown["labels"], two: {"a": "b=c", "old": ""}}
