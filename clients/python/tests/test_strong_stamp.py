"""A strong snapshot's stamp holds earlier commits of shards that the transaction did not read."""

from collections.abc import Iterator

import pytest
from test_outcomes import Scripted, main_of

from branchgraph import InvalidArgument, Transaction, Unavailable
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

    result = tx.query("RETURN 1")

    with pytest.raises(Unavailable, match="stamp is unknown"):
        _ = result.stamp
    assert not any(request.HasField("get") for request in node.received)


def test_a_readers_commit_asks_for_the_stamp_that_it_returns(node: Scripted) -> None:
    def read(tx: Transaction) -> int:
        tx.get("gauge")
        return tx.commit()

    assert main_of(node).run(read, "strong") == CAUGHT_UP
    assert sum(request.HasField("get") for request in node.received) == 2


def test_run_asks_for_no_stamp_and_shows_none_afterwards(node: Scripted) -> None:
    trailing = Reply(snapshot=TRAILING, snapshot_may_trail=True, committed=Committed(stamp=TRAILING))
    node.script = lambda request: trailing if request.HasField("commit") else answer(request)

    ended = main_of(node).run(lambda tx: (tx.get("gauge"), tx)[1], "strong")

    assert sum(request.HasField("get") for request in node.received) == 1
    for look in (lambda: ended.snapshot, lambda: ended.stamp, ended.commit):
        with pytest.raises(InvalidArgument, match="asks for tx.snapshot"):
            look()


def test_a_writer_has_its_commits_stamp_all_the_same(node: Scripted) -> None:
    def write(tx: Transaction) -> Transaction:
        tx.get("gauge")
        tx.set("gauge", {"level": 1})
        return tx

    assert main_of(node).run(write, "strong").stamp == CAUGHT_UP
