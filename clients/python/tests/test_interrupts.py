"""Ctrl-C at each point of a call at which Python could deliver it."""

import itertools
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from types import FrameType

import pytest
from cluster import Cluster, eventually
from reading import props

from branchgraph import Branch, Error, InvalidArgument, OutcomeUnknown, Result, Transaction
from branchgraph._config import load
from branchgraph._exit import Thread
from branchgraph._nodes import Nodes
from branchgraph._spool import Page
from branchgraph.v1.query_pb2 import Datum, QueryPage


def interrupted(call: Callable[[], object], point: int) -> bool:
    """Signals are handled where a function begins or has returned. False if there are fewer."""
    points = itertools.count()

    def count(frame: FrameType, event: str, argument: object) -> None:
        callers = (frame, frame.f_back)
        ours = any(each and "branchgraph/_" in each.f_code.co_filename for each in callers)
        if event in ("call", "c_return") and ours and next(points) == point:
            raise KeyboardInterrupt

    sys.setprofile(count)
    try:
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


class _Numbers:
    """Three pages of one row each."""

    def __init__(self) -> None:
        self._left = [QueryPage(values=[Datum(integer=number)]) for number in (3, 2, 1)]

    def fetch(self) -> Page | None:
        return ((), self._left.pop()) if self._left else None

    def close(self) -> None:
        pass


def test_an_interrupted_result_is_whole_or_raises() -> None:
    for point in itertools.count():
        result = Result(["n"], _Numbers(), None)  # type: ignore[arg-type]
        if not interrupted(partial(list, result), point):
            break
        with suppress(InvalidArgument):
            assert list(result) == [(1,), (2,), (3,)], point
    assert point > 10


def test_an_interrupt_while_a_thread_starts_leaves_sigterm_unblocked() -> None:
    for point in itertools.count():
        was_interrupted = interrupted(Thread(daemon=True).start, point)
        blocked = signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        assert signal.SIGTERM not in blocked, point
        if not was_interrupted:
            break
    assert point > 5


def has_committed(transaction: Transaction) -> bool:
    try:
        return transaction.commit() is not None
    except OutcomeUnknown as unknown:
        return unknown.resolve() is not None
    except Error:
        return False


@pytest.mark.parametrize(
    "call", [lambda tx: tx.get("a"), Transaction.commit, Transaction.commit_async]
)
def test_an_interrupted_transaction_is_whole_or_failed_and_holds_up_no_close(
    cluster: Cluster, branch: Branch, call: Callable[[Transaction], object]
) -> None:
    db = cluster.connect(node=0)
    own = db.branch(branch.name)
    own.transaction().commit_async().result()
    flow = 1
    for point in range(10_000):
        tx = own.transaction("weak")
        tx.add("a", {"flow": 1})
        if not interrupted(lambda: call(tx), point):  # noqa: B023
            break
        added = 1
        with suppress(Error):
            tx.add("a", {"flow": 2})
            added = 3
        flow += added * has_committed(tx)
        assert props(branch) == {"flow": flow}, point
    assert 50 < point < 9_999
    closer = ThreadPoolExecutor(1)
    closer.submit(db.close).result(120)


def test_an_interrupt_while_a_connection_opens_leaves_no_thread_after_close(
    cluster: Cluster,
) -> None:
    others = set(threading.enumerate())
    for point in itertools.count():
        nodes = Nodes(load(cluster.config, [cluster.nodes[0]["address"]], None, 30))
        was_interrupted = interrupted(nodes.choose("", []).session, point)
        nodes.close()
        if not was_interrupted:
            break
    assert point > 20
    for thread in set(threading.enumerate()) - others:
        if thread.name == "branchgraph-send" and thread.is_alive():
            thread.join(60)
            assert not thread.is_alive()


def test_a_finished_transaction_runs_no_finalizer_that_could_swallow_an_interrupt(
    branch: Branch,
) -> None:
    finished = [branch.transaction("weak")]
    finished[0].add("a", {"flow": 1})
    finished[0].commit_async().result()
    branch.run(lambda tx: tx.get("a"))
    branch._nodes.pipeline.drain()
    calls: list[str] = []
    sys.setprofile(lambda frame, event, _: calls.append(frame.f_code.co_filename))
    finished.clear()
    sys.setprofile(None)
    assert set(calls) <= {__file__}


def test_an_interrupt_leaves_another_open_transaction_whole(
    cluster: Cluster, branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    own = cluster.connect(node=0).branch(branch.name)
    monkeypatch.setattr(own._route, "lane_at", lambda node: 0)  # So that both share a session.
    with own.transaction("weak") as other:
        for point in itertools.count():
            assert props(other) == {"flow": 1}
            tx = own.transaction("weak")
            if not interrupted(lambda: tx.get("b"), point):  # noqa: B023
                break
    assert point > 50


def test_a_signals_handler_can_commit_while_its_thread_waits_for_a_reply(branch: Branch) -> None:
    saved: list[None] = []

    def save_while_waiting(frame: FrameType, event: str, argument: object) -> None:
        if frame.f_code.co_name == "await_readable" and frame.f_locals["seconds"] and not saved:
            saved.append(branch.run(lambda tx: tx.set("b", {"saved": True}), "weak"))

    def read_with_handler() -> None:
        sys.setprofile(save_while_waiting)
        try:
            assert props(branch) == {"flow": 1}
        finally:
            sys.setprofile(None)
        assert saved

    eventually(read_with_handler, AssertionError)
    assert props(branch, "b") == {"saved": True}


@pytest.mark.parametrize("kind", [TimeoutError, ValueError])
@pytest.mark.parametrize("place", ["await_readable", "read", "write"])
def test_what_a_signals_handler_raises_is_not_taken_for_a_broken_socket(
    branch: Branch, kind: type[Exception], place: str
) -> None:
    def ring() -> None:
        raise kind("the program's own alarm")

    with pytest.raises(kind, match="own alarm"):
        read_until_handled(branch, place, ring)


def test_a_signals_handler_can_wait_for_a_pipelined_commit(
    cluster: Cluster, branch: Branch
) -> None:
    with cluster.connect(node=0) as db:
        own = db.branch(branch.name)
        own._route.lane_at = lambda node: 0  # type: ignore[method-assign]

        def save() -> None:
            tx = own.transaction("weak")
            tx.set("b", {"saved": True})
            tx.commit_async().result()

        read_until_handled(own, "await_readable", save)
    assert props(branch, "b") == {"saved": True}


def test_a_signals_handler_can_wait_for_another_threads_first_call(
    cluster: Cluster, branch: Branch
) -> None:
    with cluster.connect(node=0) as db, ThreadPoolExecutor(1) as worker:
        own = db.branch(branch.name)
        own._route.lane_at = lambda node: 0  # type: ignore[method-assign]

        def save() -> None:
            worker.submit(own.run, lambda tx: tx.add("b", {"saves": 1}), "weak").result(60)

        read_until_handled(own, "_enter", save)  # There the main thread holds the socket's lock.
    assert props(branch, "b") == {"saves": 1}


def test_the_main_thread_keeps_off_a_socket_that_other_threads_use(
    cluster: Cluster, branch: Branch
) -> None:
    """A handler that joined them would otherwise wait for good, if it held the socket's lock."""
    with cluster.connect(node=0) as db, ThreadPoolExecutor(1) as worker:
        own = db.branch(branch.name)
        own._route.lane_at = lambda node: 0  # type: ignore[method-assign]
        worker.submit(props, own).result()
        calls: list[str] = []
        sys.setprofile(lambda frame, event, _: calls.append(frame.f_code.co_name))
        try:
            assert props(own) == {"flow": 1}
        finally:
            sys.setprofile(None)
    assert "queue" in calls and "send_now" not in calls


def read_until_handled(branch: Branch, place: str, handler: Callable[[], None]) -> None:
    """Runs the handler once, as this thread enters that method of the socket."""
    due = [handler]

    def deliver(frame: FrameType, event: str, argument: object) -> None:
        there = frame.f_code.co_name == place and frame.f_code.co_filename.endswith("_socket.py")
        if due and there and frame.f_locals.get("seconds") != 0:
            due.pop()()

    def read() -> None:
        sys.setprofile(deliver)
        try:
            branch.transaction("weak").get("a")
        finally:
            sys.setprofile(None)
        assert not due

    eventually(read, AssertionError)
