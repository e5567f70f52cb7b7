"""Promises that Python, Java and Bolt all keep. The three go through each fault side by side."""

import signal
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, nullcontext
from typing import Any

import interfaces
import pytest
from cluster import Cluster, cut_off, eventually, needs_nft
from interfaces import Bolt, InDoubt, Interface, Passing, Refused
from relay import Relay
from test_bolt import ENDLESS

RAISE = "MATCH (g {`~id`: $id}) SET g.level = g.level + 1 RETURN g.level"
LEVEL = "MATCH (g {`~id`: $id}) RETURN g.level"
ROUNDS = 30
PAST_THE_LEASE = 75
AMPLE_SECONDS = 600


class Stage:
    """A fork with a gauge for each interface. Faults strike its leader, where our clients go."""

    def __init__(self, cluster: Cluster, cleanup: ExitStack) -> None:
        self.cluster = cluster
        self.cleanup = cleanup
        cluster.status()
        db = cleanup.enter_context(cluster.connect(timeout=interfaces.TIMEOUT))
        self.fork = db.branch("main").fork(uuid.uuid4().hex)
        with self.fork.transaction() as tx:
            for kind in interfaces.WITH_AUTO_COMMIT:
                tx.create(kind.__name__, "Gauge", {"level": 0}, kept=True)
        self.leader = cluster.index_of(cluster.shards_of(self.fork)[0]["leader"])

    def connect(self, kind: type[Interface], only: interfaces.Address | None = None) -> Interface:
        return self.cleanup.enter_context(closing(kind(self.cluster, only)))

    def free_clients(self, kinds: list[type[Interface]] = interfaces.ALL) -> list[Interface]:
        return [self.connect(kind) for kind in kinds]

    def leaders_clients(self, kinds: list[type[Interface]] = interfaces.ALL) -> list[Interface]:
        return [self.connect(kind, kind.address(self.cluster, self.leader)) for kind in kinds]

    def raise_level(self, client: Interface, times: int = ROUNDS) -> None:
        """Each commit must count once, and show in the client's next weak read."""
        start = self.stored_level(client)
        for level in range(start + 1, start + times + 1):
            assert client.run(self.fork.name, "strong", RAISE, gauge(client)) == ([[level]], False)
            assert self.read(client, "weak") == (level, False)

    def read(self, client: Interface, isolation: str) -> tuple[Any, bool]:
        """The level, and whether it was marked stale."""
        ((level,),), stale = client.run(self.fork.name, isolation, LEVEL, gauge(client))
        return level, stale

    def begin_raising(self, client: Interface, timeout: int = AMPLE_SECONDS) -> None:
        client.begin(self.fork.name, timeout)
        client.query(RAISE, gauge(client))
        assert len(client.fetch(2)) == 1

    def stored_level(self, client: Interface) -> Any:
        ((level,),) = self.fork.query(LEVEL, gauge(client), isolation="strong")
        return level


def gauge(client: Interface) -> dict[str, Any]:
    return {"id": type(client).__name__}


def side_by_side(step: Callable[[Interface], object], clients: list[Interface]) -> list[Any]:
    with ThreadPoolExecutor(len(clients)) as pool:
        return list(pool.map(step, clients))


def wait_until(condition: Callable[[], object]) -> None:
    def holds() -> None:
        assert condition()

    eventually(holds, AssertionError)


@pytest.fixture(scope="module")
def small_heaps(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("scenarios") / "cluster"
    with Cluster(folder, "--own-addresses", "--jvm-option=-Xmx512m") as started:
        yield started


@pytest.fixture
def stage(small_heaps: Cluster) -> Iterator[Stage]:
    with ExitStack() as cleanup:
        yield Stage(small_heaps, cleanup)


def test_reads_hold_own_writes_and_strong_ones_everybodys(stage: Stage) -> None:
    other = stage.fork.fork(stage.fork.name + "-other")

    def play(client: Interface) -> None:
        for level in range(1, 2 * ROUNDS, 2):
            for branch in (stage.fork, other):
                client.run(branch.name, "strong", RAISE, gauge(client))
            assert stage.read(client, "weak") == (level, False)
            stage.fork.query(RAISE, gauge(client))
            assert stage.read(client, "strong") == (level + 1, False)

    side_by_side(play, stage.free_clients())


def test_a_large_batch_fits_an_idle_node(stage: Stage) -> None:
    batch = "UNWIND $rows AS row CREATE (r:Reach) SET r = row RETURN count(r)"
    rows = [
        {"code": i, "name": f"reach {i}", "x": i / 3, "y": i / 7, "km": 1.5} for i in range(33_000)
    ]
    for client in stage.leaders_clients(interfaces.WITH_AUTO_COMMIT):
        client.begin(stage.fork.name, AMPLE_SECONDS)
        client.query(batch, {"rows": rows})
        assert client.fetch(2) == [[len(rows)]]
        client.commit()
    assert list(stage.fork.query("MATCH (r:Reach) RETURN sum(r.km)")) == [(4 * 1.5 * len(rows),)]


def test_a_lost_reply_neither_doubles_a_commit_nor_denies_it(stage: Stage) -> None:
    relays = {}
    for kind in interfaces.ALL:
        relay = Relay(kind.address(stage.cluster, stage.leader))
        stage.cleanup.callback(relay.close)
        relays[stage.connect(kind, relay.address)] = relay

    def lose_reply(relay: Relay, call: Callable[[], None], until: Callable[[], object]) -> None:
        relay.lose_replies()
        with ThreadPoolExecutor(1) as caller:
            outcome = caller.submit(call)
            try:
                wait_until(until)
            finally:
                relay.break_deaf_connections()
            outcome.result()

    def play(client: Interface) -> None:
        relay = relays[client]
        stage.raise_level(client)
        lose_reply(relay, lambda: stage.raise_level(client, 1), relay.reply_lost.is_set)
        stage.begin_raising(client)
        # Bolt has no way to ask what became of a commit.
        with pytest.raises(InDoubt) if isinstance(client, Bolt) else nullcontext():
            lose_reply(relay, client.commit, lambda: stage.stored_level(client) > ROUNDS + 1)
        assert stage.read(client, "strong") == (ROUNDS + 2, False)

    side_by_side(play, list(relays))


def test_long_queries_and_slow_readers_outlast_the_lease(stage: Stage) -> None:
    def compute(client: Interface) -> None:
        began = time.monotonic()
        client.begin(stage.fork.name, PAST_THE_LEASE)
        with pytest.raises(Refused, match="time"):
            client.query(ENDLESS, {})
            client.fetch(1)
        assert time.monotonic() - began > PAST_THE_LEASE - 1

    def read_slowly(client: Interface) -> None:
        client.begin(stage.fork.name, AMPLE_SECONDS)
        client.query("UNWIND range(0, 9999) AS i RETURN i, $wide", {"wide": "x" * 1000})
        rows, end = [], time.monotonic() + PAST_THE_LEASE
        while time.monotonic() < end:
            rows += client.fetch(1)
            time.sleep(1)
        assert [row[0] for row in rows + client.fetch(10_000)] == list(range(10_000))
        client.query(RAISE, gauge(client))
        client.commit()
        assert stage.stored_level(client) == 1

    kinds = interfaces.WITH_AUTO_COMMIT
    with ThreadPoolExecutor(1) as beside:
        readers = beside.submit(side_by_side, read_slowly, stage.free_clients(kinds))
        side_by_side(compute, stage.free_clients(kinds))
        readers.result()


@needs_nft
def test_a_cut_gives_stale_reads_only_to_those_who_have_no_other_node(stage: Stage) -> None:
    free, confined = stage.free_clients(), stage.leaders_clients()
    side_by_side(stage.raise_level, free)
    stage.cluster.await_replicas(stage.fork.transaction().snapshot)
    side_by_side(lambda client: stage.read(client, "strong"), confined)

    def go_elsewhere(client: Interface) -> None:
        assert {stage.read(client, "weak") for _ in range(ROUNDS)} == {(100, False)}
        stage.raise_level(client)

    def stay(client: Interface) -> None:
        wait_until(lambda: stage.read(client, "weak")[1])
        assert stage.read(client, "weak") == (ROUNDS, True)
        with pytest.raises(Passing):
            stage.begin_raising(client, timeout=15)

    with cut_off(stage.cluster, stage.leader):
        stage.fork.query("MATCH (g:Gauge) SET g.level = 100")
        time.sleep(5)  # A snapshot that lacks it is now stale.
        side_by_side(go_elsewhere, free)
        side_by_side(stay, confined)


def test_work_leaves_a_frozen_node(stage: Stage) -> None:
    clients = stage.free_clients()
    side_by_side(stage.raise_level, clients)
    stage.cluster.signal(signal.SIGSTOP, stage.leader)
    try:
        side_by_side(stage.raise_level, clients)
    finally:
        stage.cluster.signal(signal.SIGCONT, stage.leader)
    side_by_side(stage.raise_level, clients)


def test_an_orderly_stop_breaks_nothing_off(stage: Stage) -> None:
    free, confined = stage.free_clients(), stage.leaders_clients()
    side_by_side(stage.raise_level, free)
    side_by_side(stage.begin_raising, confined)
    with stage.cluster.connect(stage.leader) as db:
        watcher = db.branch(stage.fork.name).transaction("weak")
        watcher.get("root")
        session = watcher._conversation._session
        assert session is not None
        stage.cluster.signal(signal.SIGTERM, stage.leader)
        stage.cleanup.callback(stage.cluster.up)
        wait_until(lambda: watcher.get("root") and session.draining)
    side_by_side(lambda client: client.commit(), confined)
    side_by_side(stage.raise_level, free)
    stage.cluster.await_exit(stage.leader)
    side_by_side(stage.raise_level, free)
    assert side_by_side(stage.stored_level, free) == [3 * ROUNDS + 1] * len(free)
