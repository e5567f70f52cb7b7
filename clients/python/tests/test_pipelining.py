"""Many commits under way from one thread, and where the client sends them."""

import asyncio
import json
import signal
import subprocess
import sys
from concurrent import futures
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


def test_the_futures_work_with_the_standard_library(branch: Branch) -> None:
    def add() -> "futures.Future[int]":
        tx = branch.transaction("weak")
        tx.add("b", {"count": 1})
        return tx.commit_async()

    async def awaited() -> int:
        return await asyncio.wrap_future(add())

    commits = [add() for _ in range(50)]
    assert vars(futures.Future()).keys() <= vars(commits[0]).keys()
    assert not any(commit.cancel() for commit in commits)
    assert futures.wait(commits[:25], timeout=120).done == set(commits[:25])
    assert set(futures.as_completed(commits, timeout=120)) == set(commits)
    assert asyncio.run(awaited()) > max(commit.result() for commit in commits)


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


def test_exiting_beside_a_frozen_node_loses_no_commit(cluster: Cluster, branch: Branch) -> None:
    script = f"""
        import os, signal
        db = branchgraph.connect({str(cluster.config)!r}, timeout=30)
        branch = db.branch({branch.name!r})
        branch.run(lambda tx: tx.get("b"))
        pids = { {node["address"]: node["pid"] for node in cluster.nodes} }
        os.kill(pids[branch._route.hint], signal.SIGSTOP)
        for _ in range(1000):
            tx = branch.transaction("weak")
            tx.add("b", {{"count": 1}})
            tx.commit_async()
    """
    try:
        assert run_python(script) == ""
    finally:
        cluster.signal(signal.SIGCONT, 0, 1, 2)
    assert props(branch, "b") == {"count": 1000}


_ENDINGS = {
    "main thread": "work()",
    "later thread": "threading.Thread(target=lambda: (main_thread().join(), work())).start()",
    "atexit": "atexit.register(work, connect())",
    "forked worker": "worker = fork.Process(target=work); worker.start(); worker.join()",
    "terminated pool": "pool = fork.Pool(1); pool.apply(work); pool.terminate()",
}


@pytest.mark.parametrize("ending", _ENDINGS)
def test_however_a_process_ends_commits_are_made_or_reported(
    cluster: Cluster, branch: Branch, ending: str
) -> None:
    script = f"""
        import atexit, multiprocessing, os, threading
        from threading import main_thread
        os.dup2(1, 2)
        fork = multiprocessing.get_context("fork")
        kept = []
        def connect():
            return branchgraph.connect({str(cluster.config)!r}, timeout=30).branch({branch.name!r})
        def work(branch=None):
            branch = branch or connect()
            def add(id):
                tx = branch.transaction("weak")
                tx.add(id, {{"count": 1}})
                return tx.commit_async()
            kept.append(add("kept-unread"))
            add("dropped-unread")
            for _ in range(300):
                add("b")
        {_ENDINGS[ending]}
    """
    reports = run_python(script).splitlines()
    assert props(branch, "b") == {"count": 300}
    assert len(reports) == 2 and all("NotFound" in line for line in reports)
    assert all(id in "".join(reports) for id in ("kept-unread", "dropped-unread"))


def test_an_error_that_was_read_is_not_reported(cluster: Cluster, branch: Branch) -> None:
    script = f"""
        import os
        os.dup2(1, 2)
        with branchgraph.connect({str(cluster.config)!r}, timeout=30) as db:
            tx = db.branch({branch.name!r}).transaction("weak")
            tx.delete("nobody")
            commit = tx.commit_async()
        print(type(commit.exception()).__name__)
    """
    assert run_python(script) == "NotFound\n"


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
