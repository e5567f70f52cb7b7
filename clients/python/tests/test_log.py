"""The log of a branch, and the calls that undo, pick and rebase."""

import signal
import uuid
from itertools import islice
from unittest.mock import patch

import pandas as pd
import pytest
from cluster import Cluster

from branchgraph import (
    Branch,
    Database,
    EntityChange,
    Error,
    InvalidArgument,
    LinkChange,
    MergeConflict,
    NotFound,
    OutcomeUnknown,
    Unavailable,
)
from branchgraph._nodes import Nodes


def set_flow(branch: Branch, flow: int, message: str | None = None) -> int:
    with branch.transaction("weak", message=message) as tx:
        tx.set("a", {"flow": flow})
        return tx.commit()


def flow(branch: Branch, at: int | str | None = None) -> object:
    return next(iter(branch.query("MATCH (r:Reach {`~id`: 'a'}) RETURN r.flow", at=at)))[0]


def test_every_way_to_commit_takes_a_message(branch: Branch) -> None:
    first = set_flow(branch, 2, "transaction")
    branch.run(lambda tx: tx.link("b", "feeds", "a"), message="run")
    branch.query("MATCH (r {`~id`: 'a'}) SET r.flow = 3", message="query")
    branch.write_frame(pd.DataFrame({"flow": [4]}, index=["a"]), message="frame")
    fork = branch.fork(uuid.uuid4().hex)
    set_flow(fork, 5)
    fork.merge_into(branch, message="merge")

    log = list(branch.log())
    assert [each.message for each in log] == ["merge", "frame", "query", "run", "transaction", ""]
    assert list(branch.log(since=first, until=log[1].time)) == log[1:4]
    assert list(branch.log(author=log[0].author, limit=2)) == log[:2]
    assert list(branch.log(author="nobody")) == []
    assert list(branch.log(id="b")) == [log[3], log[5]]
    assert [type(change) for change in log[3].changes] == [LinkChange]
    assert list(fork.changes(first)) == list(branch.diff(branch, at=first - 1, other_at=first))
    with pytest.raises(NotFound):
        branch.changes(first + 1)
    with pytest.raises(InvalidArgument, match="4,096"):
        set_flow(branch, 6, "x" * 5000)


def test_the_changes_of_a_log_are_fetched_in_batches(branch: Branch) -> None:
    stamps = [set_flow(branch, value) for value in range(10, 130)]
    log = list(branch.log(since=stamps[0]))

    with patch.object(Nodes, "call", autospec=True, side_effect=Nodes.call) as call:
        changes = [commit.changes for commit in log]

    assert call.call_count < len(log) * 3  # A diff takes three, and a slow node cuts a batch short.
    assert changes == [list(branch.changes(stamp)) for stamp in stamps[:0:-1]]
    assert [each.changes for each in branch.log(id="a", limit=3)] == changes[:3]
    assert [each.changes for each in branch.log(author=log[0].author, limit=3)] == changes[:3]


def test_a_commit_too_large_for_the_log_still_has_its_changes(branch: Branch) -> None:
    commits = branch.watch()
    with branch.transaction() as tx:
        for i in range(20_000):
            tx.create(f"a reach with a rather long id, number {i}")
    assert len(next(commits).changes) == 20_000


def test_a_watch_outlasts_its_node_and_ends_with_its_branch(
    cluster: Cluster, db: Database, branch: Branch
) -> None:
    with cluster.connect(0) as watching:
        commits = watching.branch(branch.name).watch(after=set_flow(branch, 2))
        stamps = [set_flow(branch, 3)]
        seen = [next(commits)]
        cluster.signal(signal.SIGKILL, 0)
        cluster.await_exit(0)
        try:
            stamps += (set_flow(branch, each) for each in (4, 5))
        finally:
            cluster.up()
        seen += islice(commits, 2)

        assert [commit.stamp for commit in seen] == stamps
        assert [[type(each) for each in commit.changes] for commit in seen] == [[EntityChange]] * 3
        db.delete_branch(branch.name)
        with pytest.raises(NotFound):
            next(commits)


def test_a_watch_ends_when_its_database_is_closed(cluster: Cluster, branch: Branch) -> None:
    with cluster.connect() as watching:
        commits = watching.branch(branch.name).watch()
    with pytest.raises(Error, match="closed"):
        next(commits)


def test_revert_reset_and_cherry_pick(branch: Branch) -> None:
    start = branch.digest()
    other = branch.fork(uuid.uuid4().hex)
    second, third = set_flow(branch, 2, "Two"), set_flow(branch, 3)
    with pytest.raises(MergeConflict):
        branch.revert(second)
    assert branch.revert(second, prefer="source", dry_run=True).stamp is None
    assert branch.revert(second, until=third).entities == 1
    assert branch.digest().digest == start.digest

    branch.reset(to=third)
    assert flow(branch) == 3
    branch.cherry_pick(second, into=other)
    assert flow(other) == 2
    assert [commit.message for commit in other.log()] == ["Two"]


def test_a_rebase_that_was_made_is_not_reported_as_unavailable(branch: Branch) -> None:
    old = branch.fork(uuid.uuid4().hex)
    with (
        patch.object(Database, "branch", side_effect=Unavailable("no answer")),
        pytest.raises(OutcomeUnknown, match="was rebased"),
    ):
        old.rebase()
    with pytest.raises(NotFound):
        set_flow(old, 4)


def test_changes_of_a_large_commit_that_a_rebase_brought(branch: Branch) -> None:
    old = branch.fork(uuid.uuid4().hex)
    with branch.transaction() as tx:
        tx.set("a", {"log": "x" * 600_000})
    assert tx.stamp is not None
    changes = list(old.rebase().changes(tx.stamp))
    assert len(changes) == 1
    assert changes == list(branch.changes(tx.stamp))


def test_rebase(branch: Branch) -> None:
    old = branch.fork(uuid.uuid4().hex)
    set_flow(old, 2)
    old.tag("before")
    set_flow(branch, 3)
    with pytest.raises(MergeConflict):
        old.rebase()
    untagged = old.digest().stamp

    new = old.rebase(prefer="target")
    assert (new.name, flow(new), flow(new, at="before")) == (old.name, 3, 2)
    assert flow(new, at=untagged) == 2
    assert len(next(new.log()).changes) == 1
    with new.transaction(at="before") as tx:
        assert tx.entities_frame(type="Reach")["flow"]["a"] == 2
    with pytest.raises(NotFound):
        set_flow(old, 4)
