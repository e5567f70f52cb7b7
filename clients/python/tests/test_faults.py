import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from threading import Event
from typing import Any

import pytest
from cluster import Cluster, eventually
from reading import props

from branchgraph import Branch, Database, OutcomeUnknown, Unavailable, _changes, connect
from branchgraph._nodes import Attempts
from branchgraph._session import STAYS, Waiter
from branchgraph.v1.branches_pb2 import Tag
from branchgraph.v1.changes_pb2 import Ticket


@contextmanager
def frozen(cluster: Cluster, *nodes: int) -> Iterator[None]:
    cluster.signal(signal.SIGSTOP, *nodes)
    try:
        yield
    finally:
        cluster.signal(signal.SIGCONT, *nodes)


def count(branch: Branch) -> None:
    branch.run(lambda tx: tx.add("a", {"flow": 1}), "weak")


def test_every_commit_counts_once_while_each_node_freezes_or_dies(
    cluster: Cluster, branch: Branch
) -> None:
    stop = Event()

    def keep_counting() -> int:
        counted = 0
        while not stop.is_set():
            count(branch)
            counted += 1
        return counted

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(keep_counting) for _ in range(4)]
        try:
            for node in range(3):
                with frozen(cluster, node):
                    count(branch)
                count(branch)
            for node in range(3):
                cluster.signal(signal.SIGKILL, node)
                count(branch)
                cluster.up()
        finally:
            stop.set()
    assert props(branch) == {"flow": 1 + 9 + sum(worker.result() for worker in workers)}


def test_commits_under_way_count_once_while_each_node_freezes_or_dies(
    cluster: Cluster, branch: Branch
) -> None:
    commits = []

    def start_some() -> None:
        for _ in range(200):
            tx = branch.transaction("weak")
            tx.add("a", {"flow": 1})
            commits.append(tx.commit_async())

    for node in range(3):
        start_some()
        with frozen(cluster, node):
            start_some()
            wait(commits)
    start_some()
    cluster.signal(signal.SIGKILL, [n["address"] for n in cluster.nodes].index(branch._route.hint))
    start_some()
    wait(commits)
    cluster.up()
    assert all(commit.result() for commit in commits)
    assert props(branch) == {"flow": 1 + len(commits)}


def test_a_graceful_restart_lets_an_open_transaction_finish(
    cluster: Cluster, branch: Branch
) -> None:
    with cluster.connect(node=0) as db, db.branch(branch.name).transaction("strong") as tx:
        flow = props(tx)["flow"]
        cluster.signal(signal.SIGTERM, 0)
        time.sleep(12)
        tx.set("a", {"flow": flow + 1})
    cluster.await_exit(0)
    cluster.up()
    assert props(branch) == {"flow": 2}


def test_a_timeout_at_a_node_that_is_up_does_not_call_it_down(cluster: Cluster) -> None:
    with cluster.connect(node=0) as db:
        db.branches()
        session = db._nodes.choose("", []).session()
        never_answered = Waiter(0)
        with pytest.raises(Unavailable, match="is up, but is overloaded"):
            session.receive(never_answered, time.monotonic() + 0.5, patience=STAYS)
        with frozen(cluster, 0), pytest.raises(Unavailable, match="check that the cluster is up"):
            session.receive(never_answered, time.monotonic() + 3, patience=STAYS)


def test_without_a_majority_strong_work_is_refused_and_weak_reads_go_on_once_it_is_known_gone(
    cluster: Cluster, branch: Branch
) -> None:
    alone = cluster.connect(node=0, timeout=3).branch(branch.name)
    stamp = branch.run(lambda tx: tx.snapshot)
    eventually(lambda: props(alone.transaction("weak", after=stamp)), Unavailable)
    with frozen(cluster, 1, 2):

        def is_refused() -> None:
            # A leader may still answer for as long as its lease lasts.
            with pytest.raises(Unavailable):
                alone.run(lambda tx: tx.get("a"))

        eventually(is_refused, pytest.fail.Exception)  # type: ignore[arg-type]
        # Nodes that still accept connections may only be busy, which is no reason to go stale.
        time.sleep(5)
        with pytest.raises(Unavailable):
            alone.transaction("weak").get("root")
    cluster.signal(signal.SIGKILL, 1, 2)
    assert alone.transaction("weak").get("root") is not None
    eventually(is_refused, pytest.fail.Exception)  # type: ignore[arg-type]
    time.sleep(5)
    assert alone.transaction("weak").snapshot_age > 5
    cluster.up()
    assert props(branch) == {"flow": 1}


def test_an_unknown_outcome_is_resolved_once_the_node_answers_again(
    cluster: Cluster, branch: Branch
) -> None:
    alone = cluster.connect(node=0, timeout=3).branch(branch.name)
    tx = alone.transaction("weak")
    tx.add("a", {"flow": 1})
    with frozen(cluster, 0):
        with pytest.raises(OutcomeUnknown) as unknown:
            tx.commit()
        with pytest.raises(OutcomeUnknown):
            unknown.value.resolve()
    stamp = eventually(unknown.value.resolve, OutcomeUnknown)
    assert props(branch) == {"flow": 1 if stamp is None else 2}
    assert eventually(unknown.value.resolve, OutcomeUnknown) == stamp


def test_a_change_is_unavailable_if_the_node_is_silent_from_the_start(
    cluster: Cluster, branch: Branch
) -> None:
    alone = cluster.connect(node=0, timeout=3).branch(branch.name)
    with frozen(cluster, 0):
        with pytest.raises(Unavailable):
            alone.fork(f"{branch.name}-unsent")
        with pytest.raises(Unavailable):
            alone.tags()
        with pytest.raises(Unavailable):
            cluster.connect(node=0, timeout=1).delete_branch(branch.name)
    assert f"{branch.name}-unsent" not in names(cluster.connect(node=0))


def test_a_fork_that_was_sent_and_not_answered_can_be_resolved(
    cluster: Cluster, db: Database, branch: Branch
) -> None:
    alone = cluster.connect(node=0, timeout=3).branch(branch.name)
    name = f"{branch.name}-unanswered"
    with frozen_after_ticket(cluster, 0), pytest.raises(OutcomeUnknown) as unknown:
        alone.fork(name)

    stamp = eventually(unknown.value.resolve, OutcomeUnknown)

    assert stamp == (db.branch(name).forked_at if name in names(db) else None)
    assert db.resolve(str(unknown.value).split()[-1].rstrip("`")) == stamp


def test_a_deletion_of_unknown_outcome_spares_the_next_branch_of_that_name(
    cluster: Cluster, branch: Branch
) -> None:
    alone, other = cluster.connect(node=0, timeout=3), cluster.connect(node=1)
    name = f"{branch.name}-next"
    with frozen_after_ticket(cluster, 0):
        with pytest.raises(OutcomeUnknown) as unknown:
            alone.delete_branch(name)
        other.branch(branch.name).fork(name)
    eventually(alone.branches, Unavailable)

    assert eventually(unknown.value.resolve, OutcomeUnknown) is None
    assert name in names(other)


def test_an_id_that_the_caller_gave_is_left_open_for_its_repeat(
    db: Database, branch: Branch
) -> None:
    tag = Tag(branch=branch.name, name="again", request_id=7)
    send = Attempts.send

    def lose_the_change(attempts: Attempts, method: str, *rest: Any) -> Any:
        if method != "Branches/CreateTag":
            return send(attempts, method, *rest)
        attempts.unanswered = True
        raise Unavailable("the node was lost")

    with pytest.MonkeyPatch.context() as patch, pytest.raises((OutcomeUnknown, Unavailable)):
        patch.setattr(Attempts, "send", lose_the_change)
        db.call("Branches/CreateTag", tag, Tag)

    assert db.call("Branches/CreateTag", tag, Tag).stamp == branch.tags()["again"]


@contextmanager
def frozen_after_ticket(cluster: Cluster, node: int) -> Iterator[None]:
    """Freezes the node just before the next change is sent to it."""
    begin = _changes._begin
    with ExitStack() as stack, pytest.MonkeyPatch.context() as patch:

        def begin_and_freeze(attempts: Attempts) -> Ticket:
            patch.undo()
            ticket = begin(attempts)
            stack.enter_context(frozen(cluster, node))
            return ticket

        patch.setattr(_changes, "_begin", begin_and_freeze)
        yield


def names(db: Database) -> list[str]:
    return [branch.name for branch in db.branches()]


def test_a_change_is_unavailable_if_the_connection_is_refused() -> None:
    with socket.socket() as not_listening:
        not_listening.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{not_listening.getsockname()[1]}"
        with connect(nodes=[address], token="t", timeout=1) as db, pytest.raises(Unavailable):
            db.delete_branch("wet")
