import gc
from collections.abc import Callable
from datetime import datetime, timezone

import pandas as pd
import pytest
from cluster import Cluster, eventually
from reading import props, set_flow

import branchgraph
from branchgraph import Branch, Database, EntityChange, LinkChange


def test_a_fork_sees_its_parent_at_one_stamp(branch: Branch) -> None:
    past = set_flow(branch, 2)
    set_flow(branch, 3)
    now, then = branch.fork(branch.name + "-now"), branch.fork(branch.name + "-then", at=past)
    set_flow(branch, 4)
    set_flow(now, 5, "b")
    assert (then.parent, then.forked_at) == (branch.name, past)
    assert [props(each)["flow"] for each in (branch, now, then)] == [4, 3, 2]
    assert props(branch, "b") == {}


def test_many_forks_share_a_stamp_and_outlive_their_parent(db: Database, branch: Branch) -> None:
    names = [f"{branch.name}-{i}" for i in range(3)]
    forks = branch.fork_many(names)
    assert [fork.name for fork in forks] == names
    assert len({fork.forked_at for fork in forks}) == 1
    db.delete_branch(branch.name)
    listed = {each.name for each in db.branches()}
    assert listed >= {"main", *names} and branch.name not in listed
    assert props(forks[0]) == {"flow": 1}
    assert props(db.undelete_branch(branch.name)) == {"flow": 1}


def test_a_branch_goes_when_its_time_is_up(db: Database, branch: Branch) -> None:
    name = branch.fork(branch.name + "-brief", ttl=0.5).name

    def is_gone() -> None:
        assert name not in {each.name for each in db.branches()}

    eventually(is_gone, AssertionError)


def test_the_past_goes_by_tag_and_by_time(branch: Branch) -> None:
    stamp = branch.tag("dry")
    moment = datetime.now(timezone.utc)
    assert props(branch.transaction("weak", at=moment)) == {"flow": 1}
    set_flow(branch, 2)
    assert branch.tags() == {"dry": stamp}
    assert props(branch.transaction("weak", at="dry")) == {"flow": 1}
    assert props(branch.transaction("weak", at=moment)) == {"flow": 1}
    branch.delete_tag("dry")
    assert branch.tags() == {}


def test_diff_merge_and_digest_agree(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    set_flow(wet, 9)
    wet.run(lambda tx: tx.link("b", "spills_to", "a", key="k"))
    entity, link = sorted(branch.diff(wet), key=lambda change: isinstance(change, LinkChange))
    assert isinstance(entity, EntityChange) and entity.after and entity.after.props == {"flow": 9}
    assert isinstance(link, LinkChange) and link.before is None
    assert wet.merge_into(branch).stamp
    digest = branch.digest()
    assert (digest.digest, digest.entities, digest.links) == (wet.digest().digest, 3, 3)


def test_a_merge_with_conflicts_changes_nothing_until_a_side_is_preferred(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    set_flow(wet, 9)
    set_flow(branch, 5)
    with pytest.raises(branchgraph.MergeConflict) as refused:
        wet.merge_into(branch)
    assert [(each["id"], each["name"]) for each in refused.value.result.conflicts] == [
        ("a", "flow")
    ]
    assert props(branch) == {"flow": 5}
    wet.merge_into(branch.name, prefer="source")
    assert props(branch.transaction("weak")) == {"flow": 9}


def test_a_merge_and_a_diff_can_be_limited_to_types_or_props(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    set_flow(wet, 9)
    with wet.transaction() as tx:
        tx.create("dam", type="Dam")
        tx.link("a", "feeds", "dam", key="k")
    assert len(list(branch.diff(wet, types=["Dam"]))) == 2
    assert len(list(branch.diff(wet, props=["flow"]))) == 1
    with pytest.raises(branchgraph.InvalidArgument):
        wet.merge_into(branch, types=[])
    taken = wet.merge_into(branch, types=["Dam"])
    assert (taken.entities, taken.links) == (1, 1)
    assert props(branch) != {"flow": 9}
    wet.merge_into(branch, props=["flow"])
    assert branch.digest().digest == wet.digest().digest


def test_a_merge_from_the_fork_point_ignores_earlier_merges(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    set_flow(wet, 9)
    wet.merge_into(branch)
    set_flow(wet, 7)
    assert not wet.merge_into(branch, dry_run=True).conflicts
    assert wet.merge_into(branch, dry_run=True, from_fork_point=True).conflicts


def test_history_runs_back_through_the_parent(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    stamp = set_flow(wet, 9)
    newest, oldest = wet.history("a")
    assert (newest.stamp, newest.branch, oldest.branch) == (stamp, wet.name, branch.name)
    assert oldest.before is None and newest.before == oldest.after


def test_a_table_holds_the_props_of_many_branches(db: Database, branch: Branch) -> None:
    forks = branch.fork_many(f"{branch.name}-{i}" for i in range(2))
    set_flow(forks[1], 2**60 + 1)
    rows = db.rows(branch.name + "-*", ["a", "nobody"], ["flow"])
    assert [row.props for row in rows] == [{"flow": 1}, None, {"flow": 2**60 + 1}, None]
    pytest.importorskip("pandas")
    assert db.table(forks, ["a", "nobody"]).loc[(forks[1].name, "a"), "flow"] == 2**60 + 1


def test_a_scenario_of_many_pages_is_compared_and_merged_whole(branch: Branch) -> None:
    wet = branch.fork(branch.name + "-wet")
    ids = [f"gauge/{i}" for i in range(15_000)]
    with wet.transaction("strong") as tx:
        for id in ids:
            tx.create(id, type="Gauge")
            tx.link("a", "has", id)
    changes = list(branch.diff(wet))
    assert sorted(each.id for each in changes if isinstance(each, EntityChange)) == sorted(ids)
    assert len(changes) == 2 * len(ids)
    result = wet.merge_into(branch)
    assert (result.entities, result.links) == (len(ids), len(ids))
    digest = branch.digest()
    assert (digest.digest, digest.entities) == (wet.digest().digest, len(ids) + 3)


def test_every_call_through_a_deleted_branchs_handle_fails(db: Database, branch: Branch) -> None:
    other = branch.fork(branch.name + "-other")
    db.delete_branch(branch.name)
    successor = other.fork(branch.name)
    stamp = successor.tag("v1")
    calls: list[Callable[[], object]] = [
        lambda: set_flow(branch, 9),
        lambda: branch.transaction("weak").get("a"),
        lambda: branch.transaction(at=stamp).get("a"),
        lambda: branch.fork("never"),
        lambda: branch.fork_many([]),
        lambda: branch.set_ttl(0.001),
        lambda: branch.protect(["nobody"]),
        lambda: branch.tag("v2"),
        lambda: branch.delete_tag("v1"),
        branch.tags,
        lambda: branch.stamp_of("v1"),
        branch.digest,
        lambda: branch.diff(other),
        lambda: other.diff(branch),
        lambda: branch.merge_into(other),
        lambda: other.merge_into(branch),
        lambda: list(branch.history("a")),
        lambda: db.rows([branch], ["a"]),
    ]
    for call in calls:
        with pytest.raises(branchgraph.NotFound):
            call()
    assert (props(successor), successor.tags()) == ({"flow": 1}, {"v1": stamp})
    assert successor.fork_many([]) == []


def test_history_and_diff_keep_their_database_open(cluster: Cluster, branch: Branch) -> None:
    revisions = cluster.connect().branch(branch.name).history("a")
    changes = cluster.connect().branch("main").diff(branch.name)
    gc.collect()
    assert len(list(revisions)) == 1
    assert len(list(changes)) >= 4


def test_a_pandas_time_without_a_zone_is_local_time(branch: Branch) -> None:
    now = datetime.now()
    assert branch.stamp_of(pd.Timestamp(now)) == branch.stamp_of(now)
    with pytest.raises(branchgraph.InvalidArgument):
        branch.stamp_of(pd.NaT)
