"""Review and rules, through the Python client and the command line."""

import json
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster

import branchgraph
from branchgraph import Branch, Database, EntityChange, Rule

LENGTHS = "MATCH (r:Reach) WHERE r.km <= 0 RETURN r"


@pytest.fixture
def pete(cluster: Cluster, branch: Branch, tmp_path: Path) -> Iterator[Database]:
    config = tmp_path / "pete.json"
    cluster.ask("token", "create", f"pete{branch.name}", "--role", "writer", "--out", str(config))
    with branchgraph.connect(config, timeout=30) as database:
        yield database


def refusal(cluster: Cluster, *command: str) -> Any:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.ask(*command)
    return json.loads(failure.value.output)


def edit(branch: Branch, id: str, **props: Any) -> int:
    with branch.transaction() as tx:
        tx.set(id, props)
    assert tx.stamp is not None
    return tx.stamp


def test_a_merge_takes_what_was_reviewed(db: Database, branch: Branch, pete: Database) -> None:
    wet = pete.branch(branch.name).fork(f"{branch.name}-wet")
    reviewed = edit(wet, "a", area=1)
    edit(branch, "b", depth=2)
    [change] = branch.diff(wet, from_base=True)
    assert isinstance(change, EntityChange)
    assert change.id == "a"

    mine = db.branch(wet.name)
    edit(mine, "a", area=1e6)
    merged = mine.merge_into(branch, at=reviewed, message="Reviewed")
    commit = next(branch.log())
    assert (commit.stamp, commit.author, commit.message) == (merged.stamp, "admin", "Reviewed")
    assert (commit.merged_from, commit.merged_authors) == (f"{wet.name}@{reviewed}", [wet.owner])
    assert next(branch.watch(after=commit.stamp - 1)) == commit
    assert list(branch.query("MATCH (a:Reach) RETURN a.area")) == [(1,)]

    mine.merge_into(branch)
    assert next(branch.log()).merged_authors == ["admin"]
    assert list(branch.query("MATCH (a:Reach) RETURN a.area")) == [(1e6,)]
    assert list(branch.diff(wet, from_base=True)) == []
    with pytest.raises(branchgraph.InvalidArgument, match="U\\+001E"):
        branch.run(lambda tx: tx.set("a", {"area": 0}), message="mine\036merge Cg==")


def test_review_on_the_command_line(cluster: Cluster, db: Database, branch: Branch) -> None:
    wet = branch.fork(f"{branch.name}-wet")
    edit(wet, "a", area=1)
    edit(branch, "b", depth=2)
    shown = cluster.ask("diff", f"{branch.name}...{wet.name}")
    assert [change["id"] for change in shown["entity_changes"]] == ["a"]
    edit(wet, "b", depth=3)
    reviewed = f"{wet.name}@{shown['to']['stamp_text']}"
    assert cluster.ask("merge", reviewed, "--into", branch.name)["entities"] == 1

    db.delete_branch(wet.name)
    cluster.ask("sync", "--to", str(cluster.config), "--as", "lab", "--branch", branch.name)
    for name in (branch.name, f"lab/{branch.name}"):
        commit = cluster.ask("log", "--branch", name)["commits"][0]
        assert (commit["merged_from"], commit["merged_authors"]) == (reviewed, ["admin"])


def test_the_advice_of_a_limited_diff_merges_just_that(cluster: Cluster, branch: Branch) -> None:
    wet = branch.fork(f"{branch.name}-wet")
    wet.query("CREATE (:`Olga's dam` {`~id`: 'dam'})")
    edit(wet, "a", flow=1)
    before = branch.tag("before")
    shown = cluster.show("diff", f"{branch.name}...{wet.name}", "--type", "Olga's dam")
    cluster.ask(*shlex.split(shown.split("To merge just this:")[1]))
    assert [
        each.id for each in branch.diff(branch, at=before) if isinstance(each, EntityChange)
    ] == ["dam"]


def test_a_delete_by_label_passes_over_main(cluster: Cluster, db: Database, branch: Branch) -> None:
    doomed = branch.fork(f"{branch.name}-doomed")
    for each in (doomed, db.branch("main")):
        each.set_labels(doomed="yes")
    try:
        assert cluster.ask("branch", "delete", "*", "-l", "doomed=yes")["names"] == [doomed.name]
    finally:
        db.branch("main").set_labels(doomed=None)


def test_rules_refuse_what_adds_a_violation(branch: Branch, pete: Database) -> None:
    branch.create_rule("no-loops", acyclic="flows_to")
    branch.create_rule("codes", unique=("Gauge", "the `code`"))
    branch.create_rule("lengths", query=LENGTHS)
    assert branch.rules() == [
        Rule("codes", unique=("Gauge", "the `code`")),
        Rule("lengths", query=LENGTHS),
        Rule("no-loops", acyclic="flows_to"),
    ]
    branch.query("CREATE (:Gauge {`~id`: 'g1', `the ``code```: 815})")
    edit(branch, "a", km=0)
    assert [(each.rule, each.id) for each in branch.check_rules()] == [("lengths", "a")]

    wet = branch.fork(f"{branch.name}-wet")
    assert wet.rules() == []
    edit(wet, "a", name="broken already")
    wet.merge_into(branch)
    with wet.transaction() as tx:
        tx.link("b", "flows_to", "a")
        tx.create("g2", type="Gauge", props={"the `code`": 815.0})
        tx.link("a", "has", "g2")
    expected = wet.merge_into(branch, dry_run=True).conflicts
    with pytest.raises(branchgraph.MergeConflict, match="rule 'codes'") as refused:
        wet.merge_into(branch, prefer="source")
    assert refused.value.result.conflicts == expected
    assert sorted((each["kind"], each["name"], each["source"]) for each in expected) == [
        ("rule", "codes", "('g1'), 815"),
        ("rule", "codes", "('g2'), 815.0"),
        ("rule", "no-loops", "b -> a -> b"),
    ]

    with pytest.raises(branchgraph.Denied):
        pete.branch(branch.name).drop_rule("codes")
    branch.drop_rule("codes")
    branch.drop_rule("no-loops")
    assert wet.merge_into(branch).links == 2


def test_bad_rules_are_refused(branch: Branch) -> None:
    bad: list[dict[str, Any]] = [
        {},
        {"acyclic": "a", "query": LENGTHS},
        {"acyclic": ""},
        {"unique": "Gauge"},
        {"unique": ("Gauge",)},
        {"query": "MATCH (r) RETURN s"},
        {"query": "MATCH (r) WHERE r.km = $km RETURN r"},
        {"query": "MATCH (r) DETACH DELETE r"},
        {"query": "SHOW INDEXES"},
        {"query": f"EXPLAIN {LENGTHS}"},
    ]
    for kind in bad:
        with pytest.raises(branchgraph.InvalidArgument):
            branch.create_rule("bad", **kind)
    with pytest.raises(branchgraph.NotFound):
        branch.drop_rule("bad")
    branch.create_rule("good", acyclic="flows_to")
    with pytest.raises(branchgraph.AlreadyExists):
        branch.create_rule("good", query=LENGTHS)


def test_rules_on_the_command_line(cluster: Cluster, branch: Branch) -> None:
    on = ("--branch", branch.name)
    cluster.ask("rule", "create", "codes", "--unique", "Gauge", "code", *on)
    cluster.ask("rule", "create", "lengths", "--query", LENGTHS, *on)
    cluster.ask("rule", "drop", "codes", *on)
    assert cluster.ask("rule", "list", *on)["rules"] == [{"name": "lengths", "query": LENGTHS}]
    assert cluster.ask("rule", "check", *on)["ok"]

    wet = branch.fork(f"{branch.name}-wet")
    edit(wet, "a", km=-1)
    stopped = refusal(cluster, "merge", wet.name, "--into", branch.name, "--prefer", "source")
    assert [(each["kind"], each["id"]) for each in stopped["conflicts"]] == [("rule", "a")]
    edit(branch, "a", km=0)
    assert [each["id"] for each in refusal(cluster, "rule", "check", *on)["violations"]] == ["a"]
