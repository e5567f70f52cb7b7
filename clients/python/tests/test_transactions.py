import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
from cluster import Cluster
from reading import props, set_flow

import branchgraph
from branchgraph import Branch, Entity, Expired, Link, Transaction


def test_every_kind_of_value_comes_back_as_it_was(branch: Branch) -> None:
    values = {
        "flag": False,
        "low": -(2**63),
        "high": 2**63 - 1,
        "real": 1.0,
        "infinite": -math.inf,
        "text": "Río \U0001f30a\0",
        "blank": "",
        "data": b"\0\xff",
        "list": [1, 2.5, "x", b"y", True],
        "empty": [],
    }
    with branch.transaction("strong") as tx:
        tx.create("é/1", type="T", props=values, content=b"...")
    entity = branch.transaction("weak").get("é/1", content=True)
    assert entity == Entity("é/1", "T", values, b"...")
    assert {name: type(value) for name, value in entity.props.items()} == {
        name: type(value) for name, value in values.items()
    }


def test_numpy_numbers_are_plain_numbers(branch: Branch) -> None:
    numpy = pytest.importorskip("numpy")
    branch.run(lambda tx: tx.set("b", {"n": numpy.int32(3), "xs": numpy.array([0.5, 2])}))
    assert props(branch, "b") == {"n": 3, "xs": [0.5, 2.0]}


def test_a_block_commits_on_a_clean_exit_and_rolls_back_on_an_exception(branch: Branch) -> None:
    with branch.transaction("strong") as tx:
        tx.set("a", {"flow": props(tx)["flow"] + 1})
    assert tx.stamp is not None and tx.stamp > tx.snapshot > 0
    with pytest.raises(ZeroDivisionError), branch.transaction("strong") as failing:
        failing.set("a", {"flow": 9})
        assert props(failing)["flow"] / 0
    assert failing.stamp is None
    assert props(branch) == {"flow": 2}


def test_reads_see_own_writes_and_a_rollback_drops_them(branch: Branch) -> None:
    tx = branch.transaction("weak")
    tx.set("a", {"flow": None, "depth": 2})
    tx.set_content("a", b"x")
    tx.unlink("a", "flows_to", "b", "k")
    tx.unlink("a", "flows_to", "b", "never there")
    tx.delete("b")
    assert tx.get_many(["b", "a", "b"], content=True) == [
        None,
        Entity("a", "Reach", {"depth": 2}, b"x"),
        None,
    ]
    assert list(tx.links_from("a")) == []
    tx.rollback()
    assert props(branch) == {"flow": 1}
    with pytest.raises(branchgraph.InvalidArgument, match="over"):
        tx.commit()


def test_parallel_links_differ_in_key_and_a_key_replaces(branch: Branch) -> None:
    with branch.transaction("weak") as tx:
        keys = {tx.link("b", "loop", "b"), tx.link("b", "loop", "b")}
        assert tx.link("a", "flows_to", "b", props={"old": 1}, key="k") == "k"
        tx.link("a", "flows_to", "b", props={"km": 2}, key="k")
    tx = branch.transaction("weak")
    assert len(keys) == 2
    assert {link.key for link in tx.links_from("b")} == keys
    assert list(tx.links_to("b", type="flows_to")) == [Link("a", "flows_to", "b", "k", {"km": 2})]


def test_traversal_gives_each_id_once_without_the_start(branch: Branch) -> None:
    branch.run(lambda tx: tx.link("b", "returns_to", "a"))
    tx = branch.transaction("weak")
    assert tx.traverse("root") == ["a", "b"]
    assert tx.traverse("root", max_depth=1) == ["a"]
    assert tx.traverse("root", max_depth=0) == []
    assert tx.traverse("root", type="contains") == ["a"]
    assert tx.traverse("b", direction="in") == ["a", "root"]


def test_long_listings_are_paged(branch: Branch) -> None:
    ids = [f"r{i}" for i in range(12_000)]
    with branch.transaction("weak") as tx:
        for id in ids:
            tx.create(id, type="Gauge")
            tx.link(id, "on", "b")
    tx = branch.transaction("weak")
    assert len(list(islice(tx.links_to("b"), 3))) == 3
    assert sorted(link.source for link in tx.links_to("b", type="on")) == sorted(ids)
    assert sorted(tx.traverse("b", direction="in", type="on")) == sorted(ids)
    assert sorted(entity.id for entity in tx.scan(type="Gauge")) == sorted(ids)
    assert [entity and entity.id for entity in tx.get_many(ids)] == ids


def test_the_largest_content_and_a_transaction_near_its_limit(branch: Branch) -> None:
    contents = [bytes([i]) * size for i, size in enumerate([16 << 20] * 3 + [15 << 20])]
    with branch.transaction("weak") as tx:
        for i, content in enumerate(contents):
            tx.create(f"c{i}", content=content)
        with pytest.raises(branchgraph.InvalidArgument, match="64 MiB"):
            tx.set_content("a", bytes(2 << 20))
    found = branch.transaction("weak").get_many(["c0", "c1", "c2", "c3"], content=True)
    assert [entity and entity.content for entity in found] == contents


def test_a_delete_with_more_links_than_a_commit_holds(branch: Branch) -> None:
    with branch.transaction("weak") as tx:
        tx.create("hub")
        for _ in range(30_000):
            tx.link("hub", "feeds", "root")
    with branch.transaction("weak") as tx:
        tx.delete("hub")
    after = branch.transaction("strong")
    assert after.get("hub") is None
    assert not list(after.links_to("root", type="feeds"))


def test_stamps_rise_and_each_can_be_read(branch: Branch) -> None:
    stamps = [set_flow(branch, flow) for flow in range(5)]
    assert stamps == sorted(set(stamps))
    assert [props(branch.transaction("weak", at=at))["flow"] for at in stamps] == [0, 1, 2, 3, 4]


def test_after_shows_another_clients_commit_on_every_node(cluster: Cluster, branch: Branch) -> None:
    for node in range(3):
        there = cluster.connect(node).branch(branch.name)
        stamp = set_flow(branch, 10 + node)
        assert props(there.transaction("weak", after=stamp)) == {"flow": 10 + node}


def test_threads_share_a_database_and_lose_no_increment(branch: Branch) -> None:
    def increment(tx: Transaction) -> int:
        flow: int = props(tx)["flow"] + 1
        tx.set("a", {"flow": flow})
        return flow

    with ThreadPoolExecutor(16) as pool:
        seen = list(pool.map(lambda _: branch.run(increment, "strong"), range(200)))
        list(pool.map(lambda _: branch.run(lambda tx: tx.add("b", {"n": 2})), range(200)))
    assert sorted(seen) == list(range(2, 202))
    assert props(branch, "b") == {"n": 400}


def test_a_script_that_closes_nothing_exits_quietly(cluster: Cluster) -> None:
    script = "import branchgraph; tx = branchgraph.connect().branch('main').transaction('weak');"
    source = str(Path(branchgraph.__file__).parents[1])
    done = subprocess.run(
        [sys.executable, "-c", script + "print(tx.get('root').id)"],
        env={"BRANCHGRAPH_CONFIG": str(cluster.config), "PYTHONPATH": source},
        capture_output=True,
        timeout=60,
    )
    assert (done.returncode, done.stdout, done.stderr) == (0, b"root\n", b"")


def test_an_iterator_sees_exactly_the_edits_made_before_its_call(branch: Branch) -> None:
    ids = [f"g{i}" for i in range(9000)]
    with branch.transaction() as tx:
        for id in ids:
            tx.create(id, "Gauge", {"n": 1})
            tx.link("b", "has", id, key="k")
        gauges, links = tx.scan("Gauge"), tx.links_from("b")
        first = next(links)
        for id in ids:
            tx.set(id, {"n": 2})
            tx.unlink("b", "has", id, "k")
            tx.link("b", "had", id)
        assert [link.type for link in tx.links_from("b")] == ["had"] * len(ids)
        assert sorted(link.target for link in (first, *links)) == sorted(ids)
        assert [gauge.props for gauge in gauges] == [{"n": 1}] * len(ids)


def test_being_kept_is_no_prop_and_ends_with_the_entity(branch: Branch) -> None:
    def read(id: str) -> Entity | None:
        return branch.run(lambda tx: tx.get(id), "strong")

    branch.run(lambda tx: tx.create("w", "T", kept=True), "strong")
    digest = branch.digest().digest
    branch.run(lambda tx: tx.put("w", props={}), "strong")
    assert read("w") == Entity("w", "T", {}, kept=True)

    branch.run(lambda tx: tx.release("w"), "weak")
    assert read("w") == Entity("w", "T", {})
    assert branch.digest().digest == digest

    branch.run(lambda tx: tx.keep("w"), "weak")
    assert read("w") == Entity("w", "T", {}, kept=True)
    with branch.transaction("strong") as tx:
        tx.delete("w")
        tx.create("w", "T")
    assert read("w") == Entity("w", "T", {})
    with pytest.raises(branchgraph.NotFound):
        branch.run(lambda tx: tx.keep("missing"), "weak")


def test_run_does_not_repeat_a_function_that_has_committed(branch: Branch) -> None:
    runs = []

    def work(tx: Transaction) -> None:
        runs.append(tx)
        tx.set("root", {"runs": len(runs)})
        tx.commit()
        raise Expired("of another transaction")

    with pytest.raises(Expired):
        branch.run(work)
    assert len(runs) == 1
