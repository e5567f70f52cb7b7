"""What our own clients do for freshness, renewal and failover, the node does for a driver."""

import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import combinations
from pathlib import Path
from typing import Any

import grpc
import neo4j
import pytest
from cluster import Cluster, cut_off, eventually, needs_nft
from interfaces import Python
from neo4j import exceptions
from relay import Relay
from test_bolt import RESET, SUCCESS, Bare, address, config, connect, packed, run, value

from branchgraph import Branch, OutcomeUnknown, Unavailable
from branchgraph.v1.branches_pb2 import BranchName

WEAK = {"isolation": "weak"}
LEVEL = "OPTIONAL MATCH (g {`~id`: 'gauge'}) RETURN g.level"


@pytest.fixture
def own(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster to break, with one gauge."""
    with Cluster(tmp_path / "cluster", "--own-addresses", "--jvm-option=-Xmx512m") as started:
        started.await_replicas(set_level(started, 1))
        yield started


def set_level(cluster: Cluster, level: int) -> Any:
    text = "MERGE (g {`~id`: 'gauge'}) SET g.level = $level"
    with cluster.connect(node=1) as db:
        return eventually(
            lambda: db.branch("main").query(text, {"level": level}).stamp, Unavailable
        )


def read_weakly(
    driver: neo4j.Driver, branch: str | None = "main", mode: Any = "r"
) -> tuple[Any, Any]:
    """The level, and the snapshot's age if it is stale."""
    query = neo4j.Query(LEVEL, metadata=WEAK)
    result = driver.execute_query(query, database_=branch, routing_=mode, bookmark_manager_=None)
    return result.records[0][0], result.summary.metadata.get("snapshot_age_millis")


def await_staleness(cluster: Cluster, node: int = 0, branch: str = "main") -> Any:
    """The level in the first node's snapshot, once that is old."""

    def stale_level() -> Any:
        with cluster.connect(node) as db, db.branch(branch).transaction("weak") as tx:
            ((level,),) = tx.query(LEVEL)
            assert tx.snapshot_age > 10
            return level

    return eventually(stale_level, AssertionError, Unavailable)


def logon(cluster: Cluster) -> bytes:
    return b"\xb1\x6a\xa1\x8bcredentials" + packed(config(cluster)["token"])


def test_a_bookmark_hands_on_those_of_other_branches(cluster: Cluster, branch: Branch) -> None:
    other = branch.fork(branch.name + "-other")
    manager = neo4j.GraphDatabase.bookmark_manager()
    with connect(cluster) as driver:
        driver.execute_query("CREATE ()", database_=branch.name, bookmark_manager_=manager)
        (written,) = manager.get_bookmarks()
        for _ in range(3):
            driver.execute_query("CREATE ()", database_=other.name, bookmark_manager_=manager)
    (last,) = manager.get_bookmarks()
    assert written in last.split(",")
    assert len(last.split(",")) == 2


def test_a_strong_read_hands_on_a_bookmark_that_is_ahead_of_its_snapshot(
    cluster: Cluster, branch: Branch
) -> None:
    """A commit on a shard whose clock is ahead gives such a bookmark."""
    with connect(cluster) as driver:
        with driver.session(database=branch.name) as session:
            session.run("CREATE ()").consume()
            (written,) = session.last_bookmarks().raw_values
        name, _, stamp = written.rpartition(":")
        ahead = neo4j.Bookmarks.from_raw_values([f"{name}:{int(stamp) + 2**45}"])
        with driver.session(database=branch.name, bookmarks=ahead) as session:
            assert value(session, "MATCH (r:Reach) RETURN r.flow") == 1
            assert session.last_bookmarks().raw_values == ahead.raw_values


@needs_nft
def test_a_stale_snapshot_is_only_for_a_driver_that_has_no_other_node(own: Cluster) -> None:
    with connect(own) as routing, connect(own, scheme="bolt") as direct:
        read_weakly(routing)
        with cut_off(own, 0):
            set_level(own, 2)
            await_staleness(own)
            with connect(own) as new:
                assert {read_weakly(each) for each in [routing, new] * 20} == {(2, None)}
            with connect(own) as nameless:  # It asks its first node for a table each time.
                assert {read_weakly(nameless, None) for _ in range(5)} == {(2, None)}
            level, age = read_weakly(direct)
            assert level == 1
            assert age > 5000


@needs_nft
def test_nodes_that_hear_the_catalog_send_a_driver_to_a_shards_majority(tmp_path: Path) -> None:
    patient: Any = {"max_transaction_retry_time": 300, "retry_delay_multiplier": 1}
    small = ["--jvm-option=-Xmx512m", "--jvm-option=-XX:ActiveProcessorCount=2"]
    with Cluster(tmp_path / "five", "--own-addresses", *small, size=5) as five:
        set_level(five, 1)
        name, pair = fork_apart_from_the_catalog(five)
        first = min(set(range(5)) - set(pair))
        with five.connect(pair[0]) as db, connect(five, node=first, **patient) as driver:
            fork = db.branch(name)

            def set_in_fork(level: int) -> Any:
                with fork.transaction("weak") as tx:
                    tx.set("gauge", {"level": level})
                return tx.stamp

            five.await_replicas(set_in_fork(2))
            with cut_off(five, *pair):
                eventually(lambda: set_in_fork(3), Unavailable, OutcomeUnknown)
                assert await_staleness(five, first, name) == 2
                began = time.monotonic()
                while time.monotonic() - began < 15:  # Staleness is always refused at first.
                    assert {read_weakly(driver, name, mode) for mode in "rw"} == {(3, None)}
                    time.sleep(0.2)
                five.signal(signal.SIGKILL, *pair)
                for node in pair:
                    five.await_exit(node)
                level, age = read_weakly(driver, name)
                assert level == 2 and age > 5000


@needs_nft
def test_a_forks_old_snapshot_is_read_if_its_majority_lacks_what_it_inherits(
    tmp_path: Path,
) -> None:
    patient: Any = {"max_transaction_retry_time": 300, "retry_delay_multiplier": 1}
    small = ["--jvm-option=-Xmx384m", "--jvm-option=-XX:ActiveProcessorCount=2"]
    with Cluster(tmp_path / "five", "--own-addresses", *small, size=5) as five:
        name, pair, gauge, near = fork_apart_from_a_gauge(five)
        other = min(set(range(5)) - set(pair))
        text = "MATCH (g {`~id`: $id}) RETURN g.level"
        query = neo4j.Query(text, metadata=WEAK)
        with ExitStack() as stack:
            db = stack.enter_context(five.connect())
            fork = db.branch(name)
            drivers = [
                stack.enter_context(connect(five, node=n, **patient)) for n in (other, pair[0])
            ]
            stack.enter_context(cut_off(five, *pair))
            await_staleness(five, other, name)

            with fork.transaction("weak") as tx:
                assert list(tx.query(text, {"id": gauge})) == [(1,)]
                assert tx.snapshot_age > 5
            assert fork.run(lambda tx: bool(tx.get(near) and tx.get(gauge)), "weak")
            for driver in drivers:
                result = driver.execute_query(
                    query, {"id": gauge}, database_=name, routing_="r", bookmark_manager_=None
                )
                assert result.records[0][0] == 1


def fork_apart_from_a_gauge(cluster: Cluster) -> tuple[str, list[int], str, str]:
    """A fork, a majority of its shard, a gauge that those lack, and one that they have."""
    with cluster.connect() as db:
        main = db.branch("main")
        shards = {shard["id"]: shard for shard in cluster.status()["shards"]}
        holders = {}
        for gauge in (f"gauge/{i}" for i in range(40)):
            with main.transaction("weak") as tx:
                tx.create(gauge, props={"level": 1}, kept=True)
            holders[gauge] = set(shards[(tx.stamp or 0) % (1 << 14)]["replicas"])
        forks = main.fork_many([f"fork-{i}" for i in range(500)])
        for fork, shard in zip(forks, cluster.shards_of(*forks), strict=True):
            for pair in ({*two} for two in combinations(shard["replicas"], 2)):
                beyond = [gauge for gauge, nodes in holders.items() if not nodes & pair]
                near = [gauge for gauge, nodes in holders.items() if nodes & pair]
                if beyond and near:
                    cluster.await_replicas(fork.forked_at or 0)
                    return fork.name, sorted(map(cluster.index_of, pair)), beyond[0], near[0]
    raise LookupError("no two nodes will do")


def fork_apart_from_the_catalog(cluster: Cluster) -> tuple[str, list[int]]:
    """A fork's name, and two nodes that are a majority of its shard and not of the catalog.

    They also have a copy of all that it inherits, without which no side could read it afresh.
    """
    catalog, *shards = cluster.status()["shards"]
    with cluster.connect() as db:
        inherited = [s for s in shards if s["from"] >> 32 == db.branch("main")._route.branch]
        # A lane takes 48 before the next gets any, so this many reach every node.
        forks = db.branch("main").fork_many([f"fork-{i}" for i in range(500)])
        for fork, shard in zip(forks, cluster.shards_of(*forks), strict=True):
            for pair in ({*two} for two in combinations(shard["replicas"], 2)):
                has_all = all(pair.intersection(each["replicas"]) for each in inherited)
                if has_all and not pair.issubset(catalog["replicas"]):
                    return fork.name, sorted(map(cluster.index_of, pair))
    raise LookupError("no two nodes will do")


@needs_nft
def test_a_transaction_whose_node_is_cut_off_may_be_repeated(own: Cluster) -> None:
    with connect(own, scheme="bolt") as driver, driver.session(database="main") as session:
        tx = session.begin_transaction(timeout=300)
        assert value(tx, "RETURN 1") == 1
        with cut_off(own, 0):
            await_staleness(own)
            began = time.monotonic()
            with pytest.raises(exceptions.TransientError):
                value(tx, "MATCH (r:Reach) RETURN count(r)")
            assert time.monotonic() - began < 120, "it has waited out its timeout"


def test_a_routing_driver_reads_weakly_without_a_majority(own: Cluster) -> None:
    own.signal(signal.SIGKILL, 1, 2)
    own.await_exit(1)
    own.await_exit(2)
    await_staleness(own)
    with connect(own) as driver:
        for _ in range(3):
            level, age = read_weakly(driver)
            assert level == 1
            assert age > 5000


def test_a_driver_gives_up_on_a_frozen_node(own: Cluster) -> None:
    with connect(own, scheme="bolt") as driver, ThreadPoolExecutor() as pool:
        session = driver.session(database="main")
        assert value(session, "RETURN 1") == 1
        own.signal(signal.SIGSTOP, 0)
        try:
            with pytest.raises(exceptions.ServiceUnavailable):
                pool.submit(value, session, "RETURN 1").result(60)
        finally:
            own.signal(signal.SIGCONT, 0)


def test_no_lane_lists_a_frozen_node(own: Cluster) -> None:
    """A driver would wait a whole minute for a new connection there."""
    route = b"\xb3\x66\xa0\x90\xa0"
    live, frozen = ("{}:{}".format(*address(own, node)).encode() for node in (1, 2))

    def omits_it() -> None:
        assert bare.ask(RESET) == bare.ask(route) == SUCCESS
        assert live in bare.last_answer and frozen not in bare.last_answer

    own.signal(signal.SIGSTOP, 2)
    try:
        for _ in range(16):  # The lanes take connections in turn.
            bare = Bare(own)
            with bare.socket, bare.stream:
                assert bare.ask(logon(own)) == SUCCESS
                eventually(omits_it, AssertionError)
    finally:
        own.signal(signal.SIGCONT, 2)


def test_a_node_that_is_stopping_begins_no_transaction_of_a_routing_driver(own: Cluster) -> None:
    begin, rollback = b"\xb1\x11\xa0", b"\xb0\x13"
    routing = Bare(own, hello=b"\xa1\x87routing\xa0")
    assert routing.ask(logon(own)) == SUCCESS

    def is_sent_away() -> None:
        began = routing.ask(begin) == SUCCESS
        routing.ask(rollback)
        assert not began

    with connect(own, scheme="bolt") as driver, driver.session(database="main") as session:
        earlier = session.begin_transaction()
        assert value(earlier, LEVEL) == 1
        own.signal(signal.SIGTERM, 0)
        with routing.socket, routing.stream:
            eventually(is_sent_away, AssertionError)
        earlier.commit()


def test_a_message_that_stops_arriving_is_given_up_over_grpc_as_over_bolt(cluster: Cluster) -> None:
    """Otherwise it would keep its memory for good. One test waits the minute for both."""
    stalled = Bare(cluster)
    assert stalled.ask(logon(cluster)) == SUCCESS
    stalled.socket.sendall(b"\0\2\xb3\x10")
    with closing(Relay(Python.address(cluster, 0), upload_bytes_max=1 << 20)) as relay:
        target = "{}:{}".format(*relay.address)
        with (
            grpc.insecure_channel(target) as channel,
            pytest.raises(grpc.RpcError, match="stopped arriving"),
        ):
            channel.unary_unary("/branchgraph.v1.Branches/GetBranch")(
                BranchName(name="x" * (2 << 20)).SerializeToString(),
                metadata=[("authorization", "Bearer " + config(cluster)["token"])],
                timeout=600,
            )
    with stalled.socket, stalled.stream:
        assert stalled.stream.read() == b""


def test_a_large_query_may_follow_a_sign_in_without_waiting(cluster: Cluster) -> None:
    for _ in range(20):
        bare = Bare(cluster)
        with bare.socket, bare.stream:
            bare.send(logon(cluster), run("RETURN size($x)", packed("x" * 30_000)))
            assert [bare.answer(), bare.answer()] == [SUCCESS, SUCCESS]


def test_a_whole_pool_may_connect_before_any_signs_in(cluster: Cluster) -> None:
    with ExitStack() as stack:
        pool = [Bare(cluster) for _ in range(400)]
        for bare in pool:
            stack.enter_context(bare.socket)
            stack.enter_context(bare.stream)
        assert {bare.ask(logon(cluster)) for bare in pool} == {SUCCESS}


def test_removing_a_prop_counts_only_if_it_was_there(cluster: Cluster, branch: Branch) -> None:
    with connect(cluster) as driver, driver.session(database=branch.name) as session:
        for text, count in [("CREATE ({flag: null})", 0), ("MATCH (n) REMOVE n.flow", 1)]:
            assert session.run(text).consume().counters.properties_set == count
