"""A strong snapshot's stamp holds earlier commits of shards that the transaction did not read."""

import uuid
from collections.abc import Iterator

import pytest
from test_outcomes import Scripted, main_of

from branchgraph import Conflict, Database, InvalidArgument, Transaction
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


def test_a_lone_querys_stamp_is_confirmed_when_it_is_looked_at(node: Scripted) -> None:
    ended = Reply(snapshot=TRAILING, snapshot_may_trail=True, read_set=b"read", query=QueryPage())
    node.script = lambda request: ended if request.HasField("query") else answer(request)
    result = main_of(node).query("RETURN 1")
    assert not any(request.HasField("get") for request in node.received)

    assert [result.stamp, result.stamp] == [CAUGHT_UP, CAUGHT_UP]
    assert [each.begin.resumes for each in node.received if each.HasField("get")] == [b"read"]


def test_a_readers_commit_asks_for_the_stamp_that_it_returns(node: Scripted) -> None:
    def read(tx: Transaction) -> int:
        tx.get("gauge")
        return tx.commit()

    assert main_of(node).run(read, "strong") == CAUGHT_UP
    assert sum(request.HasField("get") for request in node.received) == 2


def test_a_writer_shows_its_commits_stamp_and_no_unconfirmed_one(node: Scripted) -> None:
    done = Reply(snapshot=TRAILING, snapshot_may_trail=True, committed=Committed(stamp=CAUGHT_UP))
    node.script = lambda request: done if request.HasField("commit") else answer(request)

    with main_of(node).transaction("strong") as tx:
        tx.get("gauge")
        tx.set("gauge", {"level": 1})

    assert tx.stamp == CAUGHT_UP
    with pytest.raises(InvalidArgument, match="while the transaction is open"):
        _ = tx.snapshot
    assert sum(request.HasField("get") for request in node.received) == 1


def test_a_readers_stamp_can_be_had_after_its_end_until_what_it_read_changes(db: Database) -> None:
    main, gauge = db.branch("main"), uuid.uuid4().hex

    def set_level(level: int) -> int:
        with main.transaction("strong") as tx:
            tx.put(gauge, props={"level": level})
        return tx.commit()

    def read(tx: Transaction) -> Transaction:
        tx.get(gauge)
        return tx

    earlier = set_level(1)
    early, late = main.run(read), main.run(read)
    stamp = early.snapshot
    later = set_level(2)

    assert earlier <= stamp < later
    assert early.stamp == early.snapshot == stamp
    with pytest.raises(Conflict):
        _ = late.stamp
