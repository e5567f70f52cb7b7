"""Branches in other processes."""

import multiprocessing
import os
import pickle
import signal
import threading
from multiprocessing.synchronize import Event

import pytest
from reading import props

from branchgraph import Branch, Database, InvalidArgument
from branchgraph._exit import Thread


def add_one(branch: Branch) -> tuple[int, int]:
    branch.run(lambda tx: tx.add("a", {"flow": 1}), "weak")
    return os.getpid(), branch._nodes.client_id


def test_the_tasks_of_a_worker_share_one_client(branch: Branch) -> None:
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        clients = set(pool.map(add_one, [branch] * 20, chunksize=1))
    assert len(clients) == len(dict(clients))
    assert props(branch) == {"flow": 21}


def commit_in_two_threads(branch: Branch, in_main_too: bool, begun: Event) -> None:
    def begin_commits() -> None:
        for _ in range(100):
            tx = branch.transaction("weak")
            tx.add("a", {"flow": 1})
            tx.commit_async()

    helper = threading.Thread(target=begin_commits)
    helper.start()
    helper.join()
    if in_main_too:
        begin_commits()
    begun.set()
    threading.Event().wait()


@pytest.mark.parametrize("in_main_too", [True, False])
def test_a_worker_defers_its_termination_whichever_thread_committed_first(
    branch: Branch, in_main_too: bool
) -> None:
    context = multiprocessing.get_context("spawn")
    begun = context.Event()
    worker = context.Process(target=commit_in_two_threads, args=(branch, in_main_too, begun))
    worker.start()
    assert begun.wait(120)
    worker.terminate()
    worker.join(120)
    worker.kill()
    assert worker.exitcode == 128 + signal.SIGTERM
    assert props(branch) == {"flow": 201 if in_main_too else 101}


def test_a_thread_of_the_client_starts_with_sigterm_blocked_and_runs_without() -> None:
    blocked = []

    def note_mask() -> None:
        blocked.append(signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, []))

    class Noting(Thread):
        def run(self) -> None:
            note_mask()
            super().run()

    thread = Noting(target=note_mask)
    thread.start()
    thread.join()
    note_mask()
    assert blocked == [True, False, False]


def test_a_copy_has_the_senders_commits(branch: Branch) -> None:
    add_one(branch)
    copy = pickle.loads(pickle.dumps(branch))
    assert copy._nodes is not branch._nodes
    assert props(copy.transaction("weak")) == {"flow": 2}


def test_a_transaction_says_why_it_cannot_be_passed(branch: Branch) -> None:
    with pytest.raises(InvalidArgument, match="pass its branch"):
        pickle.dumps(branch.transaction())


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_worker_says_why_it_cannot_use_a_branch(branch: Branch) -> None:
    with (
        multiprocessing.get_context("fork").Pool(1) as pool,
        pytest.raises(InvalidArgument, match="spawn"),
    ):
        pool.apply(add_one, [branch])


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_child_cannot_go_on_with_its_parents_transaction(branch: Branch) -> None:
    def read_on() -> None:
        with pytest.raises(InvalidArgument, match="spawn"):
            tx.get("b")

    with branch.transaction() as tx:
        tx.get("a")
        child = multiprocessing.get_context("fork").Process(target=read_on)
        child.start()
        child.join()
        assert tx.get("b") is not None
    assert child.exitcode == 0


def test_a_copy_of_the_database_has_the_senders_commits(db: Database, branch: Branch) -> None:
    add_one(branch)
    copy = pickle.loads(pickle.dumps(db)).branch(branch.name)
    assert copy._route.own_last == branch._route.own_last > 0


def test_a_pickled_branch_has_its_own_last_stamp_and_no_other(branch: Branch) -> None:
    add_one(branch)
    alone = pickle.dumps(branch)
    for fork in branch.fork_many([f"{branch.name}-{i}" for i in range(3)]):
        add_one(fork)
    assert pickle.dumps(branch) == alone
    assert pickle.loads(alone)._route.own_last == branch._route.own_last > 0


def test_a_program_may_join_all_threads_that_are_no_daemons(branch: Branch) -> None:
    branch.transaction().commit_async().result()
    ours = [thread for thread in threading.enumerate() if thread.name.startswith("branchgraph")]
    assert "branchgraph-exit" in [thread.name for thread in ours]
    assert all(thread.daemon for thread in ours)
