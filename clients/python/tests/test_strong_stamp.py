"""A strong snapshot's stamp holds earlier commits of shards that the transaction did not read."""

import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial

import pytest
from cluster import Cluster
from test_outcomes import Scripted, main_of

from branchgraph import Branch, InvalidArgument, Transaction
from branchgraph.v1.graph_pb2 import CONFLICT, Problem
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


def test_run_asks_for_no_stamp_unless_it_keeps_a_reader(node: Scripted) -> None:
    rows = Reply(snapshot=TRAILING, snapshot_may_trail=True, query=QueryPage())
    node.script = lambda request: rows if request.HasField("query") else answer(request)

    def write(tx: Transaction) -> Transaction:
        tx.get("gauge")
        tx.set("gauge", {"level": 1})
        return tx

    main_of(node).run(lambda tx: tx.get("gauge"))
    main_of(node).run(lambda tx: list(tx.query("RETURN 1")))
    assert main_of(node).run(write).stamp == CAUGHT_UP

    assert all(each.begin.stamp_on_demand for each in node.received if each.HasField("begin"))
    assert not any(each.commit.shows_snapshot for each in node.received)


def test_a_conflict_over_a_readers_stamp_runs_it_again_with_the_stamp(node: Scripted) -> None:
    def refuse_demands(request: Request) -> Reply:
        if request.HasField("get") and not request.get.ids:
            return Reply(problem=Problem(code=CONFLICT))
        if request.HasField("begin") and not request.begin.stamp_on_demand:
            return Reply(snapshot=CAUGHT_UP, entities=Entities(found=[Found()]))
        return answer(request)

    def read(tx: Transaction) -> "Future[int]":
        tx.get("gauge")
        return tx.commit_async()

    node.script = refuse_demands
    assert main_of(node).run(read).result() == CAUGHT_UP


@pytest.fixture(scope="module")
def wide(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Branch]:
    """A branch of too many shards for a steady stamp."""
    folder = tmp_path_factory.mktemp("wide") / "cluster"
    with Cluster(folder, "--node-option=--rule=main_shards=17", size=1) as one, one.connect() as db:
        yield db.branch("main")


def in_block(main: Branch, gauge: str, writes: bool = False) -> Callable[[], int]:
    with main.transaction("strong") as tx:
        tx.get(gauge)
        if writes:
            tx.set(gauge, {"seen": True})
    return lambda: tx.snapshot


def rolled_back(main: Branch, gauge: str) -> Callable[[], int]:
    tx = main.transaction("strong")
    tx.get(gauge)
    tx.rollback()
    return lambda: tx.snapshot


def kept_by_run(main: Branch, gauge: str) -> Callable[[], int | None]:
    kept: list[Transaction] = []

    def read(tx: Transaction) -> None:
        tx.get(gauge)
        kept.append(tx)

    main.run(read)
    return lambda: kept[-1].stamp


def queried(main: Branch, gauge: str, in_run: bool = False) -> Callable[[], int | None]:
    query = f"MATCH (n {{`~id`: '{gauge}'}}) RETURN n.level"
    result = main.run(lambda tx: tx.query(query)) if in_run else main.query(query)
    return lambda: result.stamp


@pytest.mark.parametrize(
    "read",
    [
        in_block,
        partial(in_block, writes=True),
        rolled_back,
        kept_by_run,
        queried,
        partial(queried, in_run=True),
    ],
)
def test_a_stamp_is_there_after_the_end_though_what_was_read_has_changed(
    wide: Branch, read: Callable[[Branch, str], Callable[[], int]]
) -> None:
    gauge = uuid.uuid4().hex

    def put(id: str, level: int) -> int:
        with wide.transaction("strong") as tx:
            tx.put(id, props={"level": level})
        return tx.commit()

    earlier = max(put(gauge, 1), put("elsewhere", 1))
    look = read(wide, gauge)
    later = put(gauge, 2)

    assert earlier <= look() < later
