"""A change to the catalog is not blamed for the nodes that die under it."""

import time
from collections.abc import Iterator
from typing import Any

import pytest
from stub_node import StubServer

from branchgraph import connect
from branchgraph._session import SLOW, Session
from branchgraph.v1.branches_pb2 import BranchInfo, BranchList
from branchgraph.v1.changes_pb2 import Ticket
from branchgraph.v1.transactions_pb2 import Replies, Requests


def answer_pings(batches: Iterator[Requests]) -> Iterator[Replies]:
    yield Replies()
    for _ in batches:
        yield Replies()


def test_a_fork_outlasts_two_nodes_that_hang_and_die(monkeypatch: pytest.MonkeyPatch) -> None:
    alive = {server.address: server for server in [StubServer(answer_pings) for _ in range(3)]}

    def call(session: Session, method: str, *_: Any) -> Ticket | BranchList:
        if method == "Changes/BeginChange":
            return Ticket(version=1)
        if list(alive) == [session.address]:
            return BranchList(branches=[BranchInfo(id=2, name="wet")])
        time.sleep(SLOW + 0.01)
        alive.pop(session.address).stop()
        while session.end is None:
            time.sleep(0.01)
        raise session.end

    monkeypatch.setattr(Session, "call", call)
    try:
        with connect(nodes=list(alive), token="t", timeout=300) as db:
            assert db._branch(BranchInfo(id=1, name="main")).fork("wet").name == "wet"
    finally:
        for server in alive.values():
            server.stop()
