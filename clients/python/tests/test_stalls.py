"""One connection stalls while a second would answer, so no slower rule moves a call for long."""

import threading
from collections.abc import Callable, Iterator

import pytest
from stub_node import StubServer

from branchgraph import Branch, connect
from branchgraph.v1 import branches_pb2
from branchgraph.v1.transactions_pb2 import Committed, Replies, Reply, Request, Requests


def blocking(branch: Branch) -> int:
    tx = branch.transaction("weak")
    tx.set("a", {"flow": 1})
    return tx.commit()


def pipelined(branch: Branch) -> int:
    tx = branch.transaction("weak")
    tx.set("a", {"flow": 1})
    return tx.commit_async().result()


@pytest.mark.parametrize("write", [blocking, pipelined])
def test_a_small_commit_is_resolved_at_a_partner_and_then_made_there(
    write: Callable[[Branch], int],
) -> None:
    over = threading.Event()
    stuck: list[Request] = []
    moved: list[Request] = []

    def serve(batches: Iterator[Requests]) -> Iterator[Replies]:
        yield Replies()
        for batch in batches:
            moved.extend(batch.requests)
            stamps = {each.id: 0 if each.HasField("resolve") else 5 for each in batch.requests}
            yield Replies(
                replies=[Reply(id=id, committed=Committed(stamp=stamps[id])) for id in stamps]
            )

    def stall(batches: Iterator[Requests]) -> Iterator[Replies]:
        yield Replies(partners=[partner.address])
        for batch in batches:
            if batch.requests:
                stuck.extend(batch.requests)
                over.wait(60)
                return
            yield Replies()

    partner, leader = StubServer(serve), StubServer(stall)
    try:
        with connect(nodes=[leader.address, partner.address], token="t", timeout=3600) as db:
            branch = db._branch(branches_pb2.BranchInfo(id=1, best_node=leader.address))
            assert (write(branch), write(branch)) == (5, 5)
            assert db._nodes._by_address[leader.address].session()._stalls.is_stalled
        assert [each.commit.id for each in stuck] == [moved[0].resolve.id]
    finally:
        over.set()
        partner.stop()
        leader.stop()
