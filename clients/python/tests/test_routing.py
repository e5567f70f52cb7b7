"""Which node the client asks, and how, as seen by stub nodes."""

import pickle
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from stub_node import StubServer

from branchgraph import Branch, Unavailable, _nodes, _pace, connect
from branchgraph._nodes import Attempts
from branchgraph.v1 import branches_pb2, graph_pb2
from branchgraph.v1.transactions_pb2 import Committed, Replies, Reply, Requests, ShutOutNodes

OVERLOADED = graph_pb2.Problem(code=graph_pb2.UNAVAILABLE, overloaded=True, message="overloaded")
CUT_OFF = graph_pb2.Problem(code=graph_pb2.UNAVAILABLE, cut_off=True, message="cut off")


class Stub:
    """A node that commits everything, or else refuses it."""

    def __init__(self) -> None:
        self.batches: list[Requests] = []
        self.problem: graph_pb2.Problem | None = None
        self.partners: list[str] = []
        self.shut_out: ShutOutNodes | None = None
        self.sessions = 0
        self.queued_millis = 0
        self.cut_off = False
        self.needs_after_cut = False
        self.server = StubServer(self._session)
        self.address = self.server.address

    def requests(self) -> int:
        return sum(len(batch.requests) for batch in self.batches)

    def _session(self, batches: Iterator[Requests]) -> Iterator[Replies]:
        self.sessions += 1
        yield Replies(partners=self.partners, shut_out=self.shut_out)
        for batch in batches:
            if batch.requests:
                self.batches.append(batch)
            if self.cut_off:
                yield Replies(cut_off=True)
                continue
            told = any(request.begin.after_cut for request in batch.requests)
            problem = CUT_OFF if self.needs_after_cut and not told else self.problem
            result = {"problem": problem, "committed": Committed(stamp=1)}
            del result["committed" if problem else "problem"]
            replies = [Reply(id=request.id, **result) for request in batch.requests]  # type: ignore[arg-type]
            yield Replies(replies=replies, queued_millis=self.queued_millis)


@pytest.fixture
def stubs() -> Iterator[list[Stub]]:
    with ExitStack() as stack:
        started = [Stub() for _ in range(6)]
        for stub in started:
            stack.callback(stub.server.stop)
        yield started


def led_by_first(stubs: list[Stub]) -> Branch:
    db = connect(nodes=[stub.address for stub in stubs], token="t", timeout=60)
    return db._branch(branches_pb2.BranchInfo(id=1, name="main", best_node=stubs[0].address))


def add(branch: Branch) -> None:
    branch.run(lambda tx: tx.add("a", {"flow": 1}), "weak")


def in_new_thread(work: Callable[[], None]) -> None:
    with ThreadPoolExecutor(1) as thread:
        thread.submit(work).result()


def test_only_a_loop_of_blocking_calls_is_in_a_hurry(
    stubs: list[Stub], monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = [0.0]
    monkeypatch.setattr(_pace, "monotonic", lambda: clock[0])
    branch, batches = led_by_first(stubs), stubs[0].batches

    def calls(pause: float, call: Callable[[], object]) -> list[bool]:
        def loop() -> None:
            for _ in range(30):
                clock[0] += pause
                call()

        batches.clear()
        in_new_thread(loop)
        branch._nodes.pipeline.drain()
        return [batch.patient for batch in batches]

    def add_without_waiting() -> None:
        tx = branch.transaction("weak")
        tx.add("a", {"flow": 1})
        tx.commit_async()

    assert calls(0.1, lambda: add(branch)) == [True] * 30
    assert calls(0.0001, lambda: add(branch)) == [True] * 8 + [False] * 22
    assert set(calls(0.0001, add_without_waiting)) == {True}


def test_an_overloaded_leader_is_asked_again_within_a_budget(stubs: list[Stub]) -> None:
    branch = led_by_first(stubs)
    stubs[0].problem = OVERLOADED
    for _ in range(80):
        with pytest.raises(Unavailable, match="overloaded"):
            add(branch)
    assert [stub.requests() for stub in stubs] == [80 + 100, 0, 0, 0, 0, 0]


def test_a_call_that_has_waited_in_a_queue_keeps_the_rest_of_its_time(
    stubs: list[Stub], monkeypatch: pytest.MonkeyPatch
) -> None:
    branch, leader = led_by_first(stubs), stubs[0]
    leader.problem = OVERLOADED
    for _ in range(80):
        with pytest.raises(Unavailable, match="overloaded"):
            add(branch)
    leader.batches.clear()

    def a_second_for_each_request() -> float:
        if leader.requests() >= 4:
            leader.problem = None
        return time.monotonic() + leader.requests()

    monkeypatch.setattr(_nodes, "monotonic", a_second_for_each_request)
    add(branch)
    assert [stub.requests() for stub in stubs] == [5, 0, 0, 0, 0, 0]


def test_a_long_queue_at_a_node_holds_back_new_commits(stubs: list[Stub]) -> None:
    branch = led_by_first(stubs)
    add(branch)
    assert not branch._nodes.pipeline._held_back_until
    stubs[0].queued_millis = 400
    add(branch)
    assert branch._nodes.pipeline._held_back_until


def test_a_lost_nodes_work_goes_to_its_partners(stubs: list[Stub]) -> None:
    stubs[0].partners = [stubs[3].address, stubs[4].address]
    branches = [led_by_first(stubs) for _ in range(3)]
    for branch in branches:
        add(branch)
    stubs[0].server.stop()
    for branch in branches:
        add(branch)
    assert {index for index, stub in enumerate(stubs[1:], 1) if stub.batches} <= {3, 4}


def test_the_time_is_shared_among_nodes_that_have_not_failed(stubs: list[Stub]) -> None:
    attempts = Attempts(led_by_first(stubs[:3])._nodes, timeout=10_000)
    asked: Counter[str] = Counter()
    shares = []
    for _ in range(3):
        node = attempts.next("")
        asked[node.address] += 1
        shares.append(round((attempts.attempt_deadline() - time.monotonic()) / 10_000, 2))
        attempts.failed(node)
    assert (len(asked), shares) == (3, [0.25, 0.5, 1])


def test_a_timeout_that_is_too_short_for_two_attempts_goes_whole_to_one(stubs: list[Stub]) -> None:
    attempts = Attempts(led_by_first(stubs)._nodes, timeout=0.08)
    assert attempts.attempt_deadline() == attempts.deadline


def test_a_strong_query_leaves_a_node_that_is_cut_off(stubs: list[Stub]) -> None:
    stubs[0].cut_off = True
    assert list(led_by_first(stubs).transaction("strong").query("MATCH (n) RETURN n")) == []


def test_a_weak_transaction_that_is_begun_again_tells_of_the_cut(stubs: list[Stub]) -> None:
    def told() -> list[bool]:
        asked = [each for batch in stubs[0].batches for each in batch.requests]
        return [each.begin.after_cut for each in asked if each.HasField("begin")]

    with connect(nodes=[stubs[0].address], token="t", timeout=60) as db:
        main = db._branch(branches_pb2.BranchInfo(id=1, name="main"))
        first = main.transaction("weak")
        first.query("near")
        stubs[0].problem = CUT_OFF
        with pytest.raises(Unavailable):
            first.query("beyond")
        stubs[0].problem = None
        for text in ("other", "near", "near"):
            main.transaction("weak").query(text)

    assert told() == [False, False, True, False]


def test_a_weak_query_that_no_node_serves_fresh_tells_of_the_cut(stubs: list[Stub]) -> None:
    for stub in stubs:
        stub.needs_after_cut = True
    assert list(led_by_first(stubs).query("MATCH (n) RETURN n", isolation="weak", timeout=20)) == []
    asked = [each.begin for stub in stubs for batch in stub.batches for each in batch.requests]
    assert not any(begin.after_cut and begin.fresh_only for begin in asked)


def test_a_node_that_is_shut_out_gets_no_token_until_a_later_list_lacks_it(
    stubs: list[Stub],
) -> None:
    informed, behind, later, retired = stubs[:4]
    informed.shut_out = ShutOutNodes(catalog_version=7, client_addresses=[retired.address])
    behind.shut_out = ShutOutNodes(catalog_version=6)
    later.shut_out = ShutOutNodes(catalog_version=8)
    branch = led_by_first(stubs[:4])
    nodes = branch._nodes

    def greet(stub: Stub) -> None:
        nodes._by_address[stub.address].session().await_greeting(time.monotonic() + 60, 60)

    greet(informed)
    greet(behind)
    with pytest.raises(Unavailable, match="no longer trusted"):
        greet(retired)
    assert retired.sessions == 0
    assert retired.address not in nodes._trusted()

    greet(later)
    greet(retired)
    assert retired.sessions == 1


def test_a_closed_client_still_knows_who_is_shut_out(stubs: list[Stub]) -> None:
    informed, retired = stubs[:2]
    informed.shut_out = ShutOutNodes(catalog_version=7, client_addresses=[retired.address])
    branch = led_by_first(stubs[:2])
    nodes = branch._nodes
    nodes._by_address[informed.address].session().await_greeting(time.monotonic() + 60, 60)
    nodes.close()

    assert pickle.loads(pickle.dumps(nodes)).is_shut_out(retired.address)
    with nodes.even_if_closed() as stand_in:
        assert stand_in.is_shut_out(retired.address)
