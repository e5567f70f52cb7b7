"""Calls that are too much for the nodes."""

import time
from collections.abc import Iterator
from typing import Any

import pytest
from stub_node import StubServer

from branchgraph import Branch, Unavailable, _query, connect
from branchgraph.v1.branches_pb2 import BranchInfo
from branchgraph.v1.transactions_pb2 import Replies, Requests


class Mortal:
    """A node that dies of its first request."""

    def __init__(self) -> None:
        self.asked = False
        self.server = StubServer(self._session)

    def _session(self, batches: Iterator[Requests]) -> Iterator[Replies]:
        yield Replies()
        for batch in batches:
            if batch.requests:
                self.asked = True
                time.sleep(0.51)
                self.server.stop()
                return
            yield Replies()


def test_a_call_under_which_two_nodes_have_died_is_not_sent_to_all_others() -> None:
    nodes = [Mortal() for _ in range(4)]
    try:
        with connect(nodes=[node.server.address for node in nodes], token="t", timeout=20) as db:
            main = db._branch(BranchInfo(id=1, name="main"))
            with pytest.raises(Unavailable, match="two nodes stopped"):
                main.query("RETURN 1")
        assert not all(node.asked for node in nodes)
    finally:
        for node in nodes:
            node.server.stop()


def test_a_branch_that_the_others_crowd_out_of_a_query_is_run_again(branch: Branch) -> None:
    forks = branch.fork_many([f"{branch.name}-{i}" for i in range(5)])
    crowded = {forks[0].name, forks[3].name}

    def run(fork: Branch) -> _query.Result:
        if fork.name in crowded:
            crowded.remove(fork.name)
            raise Unavailable("other requests fill this node's memory")
        return fork.query("RETURN 1")

    assert list(_query.across(forks, run)) == [(fork.name, 1) for fork in forks]


def test_a_branch_that_finds_no_room_even_alone_ends_the_query(branch: Branch) -> None:
    def run(_: Branch) -> Any:
        raise Unavailable("other requests fill this node's memory")

    with pytest.raises(Unavailable, match="memory"):
        _query.across([branch] * 3, run)
