"""Many commits under way from one thread, and where the client sends them."""

import json
import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import pytest
from cluster import Cluster, eventually
from reading import props

import branchgraph
from branchgraph import Branch, Conflict, InvalidArgument, NotFound
from branchgraph.v1.transactions_pb2 import Get, Request


def test_each_of_many_commits_takes_effect_once(branch: Branch) -> None:
    commits = []
    for number in range(1500):
        tx = branch.transaction("weak")
        tx.add("nobody" if number == 700 else "b", {"count": 1})
        commits.append(tx.commit_async())
    with pytest.raises(NotFound):
        commits.pop(700).result()
    assert len({commit.result() for commit in commits}) == 1499
    assert props(branch, "b") == {"count": 1499}
    assert tx.stamp == tx.commit() == tx.commit_async().result()


def test_a_transaction_that_has_read_can_commit_without_waiting(branch: Branch) -> None:
    first, second, reader = (branch.transaction("strong") for _ in range(3))
    for tx in first, second:
        tx.get("a")
        tx.set("a", {"flow": 2})
    assert first.commit_async().result() > first.snapshot
    assert isinstance(second.commit_async().exception(), Conflict)
    assert reader.snapshot == reader.commit_async().result()
    with pytest.raises(InvalidArgument):
        first.set("a", {"flow": 3})


def test_exiting_waits_for_the_commits_under_way(cluster: Cluster, branch: Branch) -> None:
    script = f"""
        branch = branchgraph.connect({str(cluster.config)!r}, timeout=30).branch({branch.name!r})
        for number in range(200):
            tx = branch.transaction("weak")
            tx.set("b", {{str(number): 1}})
            tx.commit_async()
    """
    assert run_python(script) == ""
    assert len(props(branch, "b")) == 200


def test_a_forked_child_is_told_why_it_cannot_connect(cluster: Cluster) -> None:
    script = f"""
        import os
        connect = lambda: branchgraph.connect({str(cluster.config)!r})
        def in_child(database):
            if os.fork() == 0:
                try:
                    print(database().branch("main"), flush=True)
                except branchgraph.InvalidArgument as refusal:
                    print(refusal, flush=True)
                os._exit(0)
            os.wait()
        db = connect()
        in_child(connect)
        in_child(lambda: db)
        db.branch("main")
        in_child(connect)
    """
    before, inherited, after = run_python(script).splitlines()
    assert before == "Branch('main')"
    assert "'spawn'" in inherited and "'spawn'" in after


def test_a_client_learns_the_nodes_unless_it_is_pinned(cluster: Cluster, tmp_path: Path) -> None:
    addresses = {node["address"] for node in cluster.nodes}
    config = tmp_path / "client.json"
    saved = json.loads(cluster.config.read_text())
    config.write_text(json.dumps({**saved, "nodes": saved["nodes"][:1]}))
    with branchgraph.connect(config) as free, cluster.connect(node=0) as pinned:
        for db in free, pinned:
            db.branches()
        assert set(free._nodes._by_address) == addresses
        assert len(pinned._nodes) == 1


def test_transactions_end_up_where_no_better_place_is_named(branch: Branch) -> None:
    def require_settled() -> None:
        tx = branch.transaction("weak")
        reply = tx._ask(Request(get=Get(ids=["a"])))
        assert (reply.better_node, reply.better_lane) == ("", 0)

    for _ in range(10):
        eventually(require_settled, AssertionError)


def run_python(script: str) -> str:
    source = Path(branchgraph.__file__).parents[1]
    command = [sys.executable, "-c", "import branchgraph\n" + dedent(script)]
    return subprocess.check_output(command, cwd=source, text=True, timeout=120)
