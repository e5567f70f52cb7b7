"""What the client does when answers are lost or late, as seen by stub nodes."""

import json
import pickle
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from cluster import eventually
from stub_node import StubServer

from branchgraph import (
    Branch,
    Database,
    InvalidArgument,
    OutcomeUnknown,
    Transaction,
    Unavailable,
    _branch,
    _changes,
    _config,
    _conversation,
    connect,
)
from branchgraph._errors import NodeLost
from branchgraph._nodes import Attempts
from branchgraph._session import STAYS, Session, Waiter
from branchgraph.v1 import branches_pb2, graph_pb2
from branchgraph.v1.transactions_pb2 import (
    Committed,
    Entities,
    Found,
    Replies,
    Reply,
    Request,
    Requests,
)


def committed(stamp: int) -> Reply:
    return Reply(committed=Committed(stamp=stamp))


def problem(code: "graph_pb2.ErrorCode") -> Reply:
    return Reply(problem=graph_pb2.Problem(code=code, message="scripted"))


class Scripted:
    """A node whose sessions each answer one batch after another, as the script says."""

    def __init__(self) -> None:
        self.script: Callable[[Request], Reply] = lambda request: committed(1)
        self.received: list[Request] = []
        self.others: list[str] = []
        self.ends_sessions = False
        self.bytes_max = 1 << 30
        self.server = StubServer(self._session)
        self.address = self.server.address

    def _session(self, batches: Iterator[Requests]) -> Iterator[Replies]:
        yield Replies(nodes=self.others)
        for batch in batches:
            if batch.ByteSize() > self.bytes_max:
                yield Replies(
                    end=graph_pb2.Problem(code=graph_pb2.INVALID_ARGUMENT, message="too heavy")
                )
                return
            if self.ends_sessions:
                self.ends_sessions = False
                return
            replies = Replies()
            for request in batch.requests:
                self.received.append(request)
                if not request.HasField("rollback"):
                    replies.replies.append(self.script(request))
                    replies.replies[-1].id = request.id
            yield replies


@pytest.fixture
def nodes() -> Iterator[list[Scripted]]:
    started = [Scripted(), Scripted()]
    yield started
    for node in started:
        node.server.stop()


def main_of(*nodes: Scripted, timeout: float = 60) -> Branch:
    db = connect(nodes=[node.address for node in nodes], token="t", timeout=timeout)
    return db._branch(branches_pb2.BranchInfo(id=1, name="main", best_node=nodes[0].address))


def add(transaction: Transaction) -> None:
    transaction.add("a", {"flow": 1})


def loses_commits(request: Request) -> Reply:
    """Resolving fails at once with an error that is not worth another try."""
    return problem(graph_pb2.OUTCOME_UNKNOWN if request.HasField("commit") else graph_pb2.EXPIRED)


@pytest.fixture
def long_bursts(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_conversation, "_BURST_TIME", 600)


def add_later(transaction: Transaction, id: str) -> "Future[int]":
    transaction.add(id, {"flow": 1})
    return transaction.commit_async()


@pytest.mark.usefixtures("long_bursts")
def test_pipelined_commits_keep_their_options_and_follow_what_was_answered(
    nodes: list[Scripted],
) -> None:
    node, main, sent = nodes[0], main_of(nodes[0]), threading.Event()
    main.run(add, "weak")
    node.script = lambda request: committed(7 * sent.wait(60))
    begun = [main.transaction(message="x"), main.transaction(), main.transaction("weak")]
    commits = [add_later(each, "a") for each in [*begun, main.transaction("weak")]]
    sent.set()
    assert [commit.result() for commit in commits] == [7] * 4
    add_later(main.transaction("weak"), "a").result()
    assert [
        (each.begin.message, each.begin.strong, each.begin.own_last, each.commit.own_last)
        for each in node.received[1:]
    ] == [("x", True, 1, 1), ("", True, 1, 1), *[("", False, 1, 1)] * 2, ("", False, 7, 7)]
    assert len({each.commit.id.sequence for each in node.received}) == 6


@pytest.mark.usefixtures("long_bursts")
def test_each_lost_commit_of_a_burst_is_asked_about_by_its_own_id_and_entity(
    nodes: list[Scripted],
) -> None:
    node, main = nodes[0], main_of(nodes[0])
    main.run(add, "weak")
    made: dict[tuple[int, str], int] = {}

    def loses_answers(request: Request) -> Reply:
        if request.HasField("resolve"):
            return committed(made.get((request.resolve.id.sequence, request.resolve.anchor), 0))
        made[request.commit.id.sequence, request.edits[0].add.id] = int(request.edits[0].add.id)
        return problem(graph_pb2.OUTCOME_UNKNOWN)

    node.script = loses_answers
    commits = [add_later(main.transaction("weak"), str(number)) for number in range(1, 41)]
    assert [commit.result() for commit in commits] == list(range(1, 41))
    assert len(made) == 40


def test_a_commit_that_came_late_is_sent_again_within_its_first_timeout(
    nodes: list[Scripted],
) -> None:
    node = nodes[0]

    def late_twice(request: Request) -> Reply:
        if len(node.received) > 2:
            return committed(7)
        time.sleep(0.1)
        return Reply(committed=Committed(unfinished=True, late=True))

    node.script = late_twice
    main_of(node).run(add, "weak")
    assert node.received[2].timeout_millis < node.received[1].timeout_millis - 50


@pytest.mark.parametrize(("fates", "resolved"), [((7, 9, 8), 9), ((7, 0, 8), None)])
def test_resolving_a_frame_covers_all_its_pieces(
    nodes: list[Scripted], fates: tuple[int, ...], resolved: int | None
) -> None:
    node = nodes[0]
    node.script = loses_commits
    frame = pd.DataFrame({"level": 1}, index=[str(row) for row in range(10_000)])
    with pytest.raises(OutcomeUnknown) as unknown:
        main_of(node).write_frame(frame)
    sent = [each.commit.id.sequence for each in node.received if each.HasField("commit")]
    stamps = dict(zip(sent, fates, strict=True))
    with pytest.raises(OutcomeUnknown) as still:
        unknown.value.resolve()

    node.received.clear()
    node.script = lambda request: committed(stamps[request.resolve.id.sequence])

    assert still.value.resolve() == resolved
    assert {each.resolve.id.sequence for each in node.received} == set(sent)


def test_a_refused_piece_does_not_hide_an_unknown_one(nodes: list[Scripted]) -> None:
    def refuses_first(request: Request) -> Reply:
        first = request.edits and request.edits[0].set_frame.ids[0] == "0"
        return problem(graph_pb2.NOT_FOUND) if first else loses_commits(request)

    nodes[0].script = refuses_first
    frame = pd.DataFrame({"level": 1}, index=[str(row) for row in range(5000)])
    with pytest.raises(OutcomeUnknown) as unknown:
        main_of(nodes[0]).write_frame(frame)
    nodes[0].script = lambda request: committed(5)
    assert unknown.value.resolve() is None


def test_a_commit_that_is_too_heavy_is_refused_once_and_others_lose_only_their_node(
    nodes: list[Scripted],
) -> None:
    node = nodes[0]
    node.bytes_max = 50_000
    nothing = Reply(snapshot=1, entities=Entities(found=[Found()]))
    node.script = lambda request: committed(0) if request.HasField("resolve") else nothing
    main = main_of(node)
    other, heavy = main.transaction("weak"), main.transaction("weak")
    other.get("a")
    heavy.set("a", {"series": "x" * 100_000})

    with pytest.raises(InvalidArgument, match="too heavy"):
        heavy.commit()
    assert sum(each.HasField("resolve") for each in node.received) == 1
    with pytest.raises(NodeLost):
        other.get("b")


def test_a_commit_is_resolved_after_its_database_was_closed(nodes: list[Scripted]) -> None:
    nodes[0].script = loses_commits
    main = main_of(nodes[0])
    with pytest.raises(OutcomeUnknown) as unknown:
        main.run(add)
    main._nodes.close()
    nodes[0].script = lambda request: committed(5)
    assert unknown.value.resolve() == 5


def test_an_unknown_outcome_can_be_resolved_in_another_process(nodes: list[Scripted]) -> None:
    nodes[0].script = loses_commits
    with pytest.raises(OutcomeUnknown) as unknown:
        main_of(nodes[0]).run(add)
    nodes[0].script = lambda request: committed(5)
    assert pickle.loads(pickle.dumps(unknown.value)).resolve() == 5


SECRET = "a-secret-token"


def pickled_unknown_outcome(node: Scripted, db: Database) -> bytes:
    node.script = loses_commits
    with db, pytest.raises(OutcomeUnknown) as unknown:
        db._branch(branches_pb2.BranchInfo(id=1, name="main")).run(add)
    node.script = lambda request: committed(5)
    # A second pickling passes it on, as from a worker's worker.
    pickled = pickle.dumps(pickle.loads(pickle.dumps(unknown.value)))
    assert SECRET.encode() not in pickled
    assert SECRET not in repr([unknown.value, vars(unknown.value), db, db._nodes.config])
    return pickled


def test_a_pickled_error_takes_its_token_from_the_receivers_connection(
    nodes: list[Scripted], monkeypatch: pytest.MonkeyPatch
) -> None:
    addresses = [nodes[0].address]
    pickled = pickled_unknown_outcome(nodes[0], connect(nodes=addresses, token=SECRET))
    monkeypatch.setattr(_config, "_used_tokens", {})  # As in another process.
    unknown = pickle.loads(pickled)
    connect(nodes=addresses, token="another-users")
    with pytest.raises(InvalidArgument, match="holds no token"):
        unknown.resolve()
    connect(nodes=addresses, token=SECRET)
    assert unknown.resolve() == 5


def test_or_else_from_the_file_that_it_came_from(
    nodes: list[Scripted], monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    config = tmp_path / "client.json"
    config.write_text(json.dumps({"nodes": [nodes[0].address], "token": SECRET}))
    pickled = pickled_unknown_outcome(nodes[0], connect(config))
    monkeypatch.setattr(_config, "_used_tokens", {})
    assert pickle.loads(pickled).resolve() == 5
    assert SECRET in _config._used_tokens.values()


def test_a_pickled_error_of_a_change_holds_no_token() -> None:
    change = _changes.Change(connect(nodes=["127.0.0.1:1"], token=SECRET)._nodes, 1, 1)
    assert SECRET.encode() not in pickle.dumps(change.unknown(Unavailable("no answer")))


def test_run_repeats_a_transaction_that_a_sweep_has_outrun(nodes: list[Scripted]) -> None:
    replies = [Reply(snapshot=7), problem(graph_pb2.EXPIRED)]
    nodes[0].script = lambda request: replies.pop()
    assert main_of(nodes[0]).run(lambda tx: tx.snapshot, "weak") == 7


def test_run_queues_again_for_a_busy_entity(nodes: list[Scripted]) -> None:
    refusal = problem(graph_pb2.UNAVAILABLE)
    refusal.problem.contended = True
    replies = [Reply(snapshot=7), *[refusal] * 20]
    nodes[0].script = lambda request: replies.pop()
    assert main_of(nodes[0]).run(lambda tx: tx.snapshot, "weak") == 7


def test_a_large_request_is_waited_for_although_an_earlier_one_was_answered(
    nodes: list[Scripted],
) -> None:
    main = main_of(*nodes)
    session = main._nodes.choose(nodes[0].address, []).session()
    session.await_greeting(time.monotonic() + 60, STAYS)
    session._waiters[0] = Waiter(0, 1 << 20)
    session.ask(Request(), time.monotonic() + 60, STAYS)
    session._pinged_at = time.monotonic() - 59
    assert session._may_be_slow()


def test_a_long_computation_does_not_keep_run_from_leaving_a_lost_node(
    nodes: list[Scripted], monkeypatch: pytest.MonkeyPatch
) -> None:
    computed = [0.0]
    for module in (_branch, _conversation):
        monkeypatch.setattr(module, "monotonic", lambda: time.monotonic() + computed[0])
    nodes[0].script = nodes[1].script = lambda request: Reply(snapshot=1)

    def step(transaction: Transaction) -> None:
        assert transaction.snapshot == 1
        if not computed[0]:
            computed[0] = 3600
            for node in nodes:
                node.ends_sessions = bool(node.received)
            transaction.traverse("a")

    main_of(*nodes).run(step, "weak")


def test_a_node_whose_answers_queue_behind_a_large_request_is_not_left(
    nodes: list[Scripted],
) -> None:
    main = main_of(*nodes)

    def slow_line(request: Request) -> Reply:
        if request.HasField("commit"):
            threading.Event().wait(3)
        return Reply(snapshot=1, committed=Committed(stamp=5 * request.HasField("commit")))

    nodes[0].script = nodes[1].script = slow_line
    with main.transaction() as tx:
        assert tx.snapshot == 1
        add(tx)
    assert tx.stamp == 5


def test_a_connection_that_has_died_alone_is_left_within_the_timeout(nodes: list[Scripted]) -> None:
    over = threading.Event()

    def dies_after_one(request: Request) -> Reply:
        if not request.HasField("begin"):
            over.wait()
        return Reply(snapshot=1)

    nodes[0].script, nodes[1].script = dies_after_one, lambda request: Reply(snapshot=1)
    try:
        main_of(*nodes, timeout=30).run(lambda tx: (tx.snapshot, tx.traverse("a")), "weak")
    finally:
        over.set()
    assert nodes[1].received


def test_slow_failures_elsewhere_do_not_tie_a_call_to_a_frozen_node(nodes: list[Scripted]) -> None:
    attempts = Attempts(main_of(*nodes, timeout=10_000)._nodes)
    for _ in range(2):
        node = attempts.next("")
        attempts._started_at -= 1
        attempts.failed(node)
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        session = Session(f"127.0.0.1:{frozen.getsockname()[1]}", 0, attempts.nodes)
        session.open(lambda _: None)
        with pytest.raises(NodeLost, match="fell silent"):
            session.await_greeting(attempts.deadline, attempts.patience())


def test_an_idle_client_whose_session_has_ended_still_learns_of_new_nodes(
    nodes: list[Scripted], tmp_path: Path
) -> None:
    old, new = nodes
    config = tmp_path / "client.json"
    config.write_text(json.dumps({"nodes": [old.address], "token": "t"}))
    db = connect(config)
    db._branch(branches_pb2.BranchInfo(id=1, name="main")).run(add)
    old.others, old.ends_sessions = [new.address], True

    def knows_both() -> None:
        assert len(db._nodes) == 2

    eventually(knows_both, AssertionError)


def test_a_refusal_is_not_hidden_by_later_tries_that_get_no_answer(
    nodes: list[Scripted], monkeypatch: pytest.MonkeyPatch
) -> None:
    errors = [NodeLost.at("dead", "refused"), Unavailable("no token yet")]

    def fails(*_: Any) -> None:
        raise errors.pop()

    monkeypatch.setattr(Session, "await_greeting", fails)
    monkeypatch.setattr(Attempts, "failed", lambda *_: bool(errors))

    with pytest.raises(Unavailable, match=r"answered: no token yet.*no answer from dead"):
        connect(nodes=[nodes[0].address], token="t").branch("main")
