"""The guarantees at their edges, on a cluster of its own, since these tests write to main."""

import shutil
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Literal

import pytest
from cluster import Cluster, cut_off, eventually, needs_nft
from reading import props, set_flow

from branchgraph import (
    Branch,
    Conflict,
    Database,
    InvalidArgument,
    NotFound,
    OutcomeUnknown,
    StillLinked,
    Transaction,
    Unavailable,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    started = Cluster(tmp_path_factory.mktemp("promises") / "cluster", "--own-addresses")
    yield started
    started.down()
    shutil.rmtree(started.folder)


@pytest.fixture(params=["several shards", "one shard"])
def anywhere(request: pytest.FixtureRequest, db: Database) -> Branch:
    main = db.branch("main")
    return main if request.param == "several shards" else main.fork(uuid.uuid4().hex)


def create(branch: Branch, count: int) -> list[str]:
    ids = [uuid.uuid4().hex for _ in range(count)]
    with branch.transaction("strong") as tx:
        for id in ids:
            tx.create(id, props={"flow": 0})
    return ids


def test_any_text_of_up_to_512_bytes_is_an_id(anywhere: Branch) -> None:
    prefix = uuid.uuid4().hex
    ids = [prefix + end for end in ("", " ", "\0", "\0\0", "é", "e\u0301", "😀", "é" * 240)]
    with anywhere.transaction("strong") as tx:
        for id in ids:
            tx.create(id, props={"id": id})
            tx.link(ids[0], id[32:40] + "t", id, key="")
    with anywhere.transaction("weak") as tx:
        assert [props(tx, id)["id"] for id in ids] == ids
        assert sorted(link.target for link in tx.links_from(ids[0])) == sorted(ids)
        assert [link.target for link in tx.links_from(ids[0], type="\0t")] == [ids[2]]
    with pytest.raises(InvalidArgument):
        anywhere.run(lambda tx: tx.create(ids[-1] + "x"))


def test_a_transaction_holds_exactly_100_000_edits(anywhere: Branch) -> None:
    (id,) = create(anywhere, 1)
    with anywhere.transaction("weak") as tx:
        for flow in range(1, 100_001):
            tx.set(id, {"flow": flow})
        with pytest.raises(InvalidArgument):
            tx.set(id, {"flow": -1})
    assert props(anywhere, id) == {"flow": 100_000}


@pytest.mark.parametrize(
    ("read", "write"),
    [
        (lambda tx, id: tx.get(id), lambda tx, id: tx.set(id, {"flow": 1})),
        (lambda tx, id: tx.get(id, content=True), lambda tx, id: tx.set_content(id, b"x")),
        (lambda tx, id: tx.get(id + "new"), lambda tx, id: tx.create(id + "new")),
        (lambda tx, id: list(tx.links_to(id)), lambda tx, id: tx.link("root", "t", id)),
        (lambda tx, id: tx.traverse(id, type="t"), lambda tx, id: tx.link(id, "t", "root")),
    ],
    ids=["props", "content", "absence", "incoming links", "traversal"],
)
def test_write_skew_and_phantoms_are_refused(
    anywhere: Branch,
    read: Callable[[Transaction, str], object],
    write: Callable[[Transaction, str], object],
) -> None:
    left, right = create(anywhere, 2)
    first, second = anywhere.transaction("strong"), anywhere.transaction("strong")
    read(first, left)
    read(second, right)
    write(first, right)
    write(second, left)
    first.commit()
    with pytest.raises(Conflict):
        second.commit()


@pytest.mark.parametrize("isolation", ["strong", "weak"])
def test_the_first_read_fixes_the_snapshot(
    anywhere: Branch, isolation: Literal["strong", "weak"]
) -> None:
    read, unread = create(anywhere, 2)
    with anywhere.transaction(isolation) as tx:
        assert props(tx, read) == {"flow": 0}
        snapshot = tx.snapshot
        for id in (unread, read):
            set_flow(anywhere, 1, id)
            assert props(tx, id) == {"flow": 0}
    assert tx.snapshot == snapshot


def test_weak_transactions_leave_no_link_dangling(anywhere: Branch) -> None:
    source, gone, linked = create(anywhere, 3)
    linker, deleter = anywhere.transaction("weak"), anywhere.transaction("weak")
    linker.link(source, "t", gone)
    deleter.delete(linked)
    assert linker.get(gone) is not None
    assert deleter.get(linked) is None
    with anywhere.transaction("weak") as tx:
        tx.delete(gone)
        tx.link(source, "t", linked)
    with pytest.raises(NotFound):
        linker.commit()
    with pytest.raises(StillLinked):
        deleter.commit()


def test_a_stamp_holds_exactly_the_commits_up_to_it(anywhere: Branch) -> None:
    ids = create(anywhere, 32)
    with ThreadPoolExecutor(8) as pool:
        stamps = list(pool.map(lambda id: set_flow(anywhere, 1, id), ids))
    assert len(set(stamps)) == len(ids)
    for at in (stamps[16] - 1, stamps[16]):
        fork = anywhere.fork(uuid.uuid4().hex, at=at)
        for tx in (anywhere.transaction("weak", at=at), fork.transaction("weak")):
            assert [props(tx, id)["flow"] for id in ids] == [int(each <= at) for each in stamps]


def test_strong_transactions_that_link_to_one_hub_never_conflict(anywhere: Branch) -> None:
    hub, *spokes = create(anywhere, 129)

    def attach(spoke: str) -> None:
        with anywhere.transaction("strong") as tx:
            assert tx.get(hub) is not None
            tx.link(spoke, "drains_to", hub)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(attach, spokes))
    assert sorted(anywhere.run(lambda tx: tx.traverse(hub, "in"))) == sorted(spokes)


@needs_nft
def test_a_cut_off_node_serves_weak_reads_only_and_holds_nobody_up(cluster: Cluster) -> None:
    majority = cluster.connect(node=1).branch("main")
    alone = cluster.connect(node=0, timeout=4).branch("main")
    (id,) = create(majority, 1)

    with cut_off(cluster, 0):
        after = eventually(lambda: set_flow(majority, 2, id), Unavailable)
        root, stale = alone.transaction("weak").get_many(["root", id])
        assert root is not None
        assert stale is None or stale.props == {"flow": 0}
        with pytest.raises(Unavailable):
            alone.transaction("weak", after=after).get(id)
        with pytest.raises(Unavailable):
            alone.transaction("strong").get(id)
        with pytest.raises((Unavailable, OutcomeUnknown)):
            set_flow(alone, 3, id)
        # Each new client begins on a random node.
        with ThreadPoolExecutor(12) as pool:
            digests = pool.map(lambda _: cluster.connect().branch("main").digest(), range(12))
            assert {each.digest for each in digests} == {majority.digest().digest}

    healed = eventually(lambda: props(alone.transaction("weak", after=after), id), Unavailable)
    assert healed == {"flow": 2}


@needs_nft
def test_a_stale_snapshot_is_only_for_a_client_that_reaches_no_fresh_node(cluster: Cluster) -> None:
    alone = cluster.connect(node=0).branch("main")
    clients = [cluster.connect().branch("main") for _ in range(9)]
    ids = create(clients[0], len(clients))

    def sees_own_commits(main: Branch, id: str) -> None:
        for flow in range(1, 4):
            eventually(partial(set_flow, main, flow, id), Unavailable)
            tx = main.transaction("weak")
            assert props(tx, id) == {"flow": flow}
            assert tx.snapshot_age <= 5

    with cut_off(cluster, 0):
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(sees_own_commits, clients, ids))
        time.sleep(5)
        assert alone.transaction("weak").snapshot_age > 5
        assert cluster.connect().branch("main").transaction("weak").snapshot_age <= 5
    eventually(lambda: alone.transaction("strong").get("root"), Unavailable)
