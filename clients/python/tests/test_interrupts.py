"""Ctrl-C at each point of a call at which Python could deliver it."""

import itertools
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import FrameType

import pytest
from cluster import Cluster
from reading import props

from branchgraph import Branch, Error, OutcomeUnknown, Transaction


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
