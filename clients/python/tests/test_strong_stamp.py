"""A strong snapshot's stamp holds earlier commits of shards that the transaction did not read."""

from collections.abc import Iterator

import pytest
from test_outcomes import Scripted, main_of

from branchgraph import Transaction
from branchgraph.v1.query_pb2 import QueryPage
from branchgraph.v1.transactions_pb2 import Committed, Entities, Found, Reply, Request

TRAILING, CAUGHT_UP = 5, 9


def answer(request: Request) -> Reply:
    if request.get.ids:
        return Reply(snapshot=TRAILING, snapshot_may_trail=True, entities=Entities(found=[Found()]))
    if request.HasField("get"):
        return Reply(snapshot=CAUGHT_UP)
    return Reply(committed=Committed(stamp=CAUGHT_UP))


@pytest.fixture
def node() -> Iterator[Scripted]:
    started = Scripted()
    started.script = answer
    yield started
    started.server.stop()


def test_a_snapshot_that_may_trail_is_asked_for_once(node: Scripted) -> None:
    def read(tx: Transaction) -> list[int]:
        tx.get("gauge")
        return [tx.snapshot, tx.snapshot]

    assert main_of(node).run(read, "strong") == [CAUGHT_UP, CAUGHT_UP]
    assert sum(request.HasField("get") for request in node.received) == 2


def test_a_results_stamp_sends_nothing_that_could_conflict(node: Scripted) -> None:
    node.script = lambda _: Reply(snapshot=TRAILING, snapshot_may_trail=True, query=QueryPage())
    tx = main_of(node).transaction("strong")

    assert tx.query("RETURN 1").stamp == TRAILING
    assert not any(request.HasField("get") for request in node.received)
