from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster
from reading import props, set_flow

import branchgraph
from branchgraph import (
    AlreadyExists,
    Branch,
    ConditionFailed,
    Conflict,
    Database,
    Denied,
    Expired,
    InvalidArgument,
    NotFound,
    StillLinked,
    Transaction,
)
from branchgraph.v1 import tokens_pb2

Work = Callable[[Any], object]


@pytest.mark.parametrize("isolation", ["strong", "weak"])
@pytest.mark.parametrize(
    ("error", "edit"),
    [
        (NotFound, lambda tx: tx.set("nobody", {"x": 1})),
        (NotFound, lambda tx: tx.link("a", "to", "nobody")),
        (NotFound, lambda tx: tx.delete("nobody")),
        (AlreadyExists, lambda tx: tx.create("b", type="T")),
        (StillLinked, lambda tx: tx.delete("b")),
        (ConditionFailed, lambda tx: tx.require("a", "flow", at_least=2)),
        (ConditionFailed, lambda tx: tx.require("a", "flow", at_most=0)),
        (ConditionFailed, lambda tx: tx.require("a", "flow", equals=True)),
        (ConditionFailed, lambda tx: tx.require("a", "flow", equals=[])),
        (InvalidArgument, lambda tx: tx.require("a", "flow")),
        (InvalidArgument, lambda tx: tx.require("a", "flow", at_least="1")),
        (InvalidArgument, lambda tx: tx.delete("root")),
        (InvalidArgument, lambda tx: tx.create("x" * 513)),
        (InvalidArgument, lambda tx: tx.create("")),
        (InvalidArgument, lambda tx: tx.add("a", {"flow": "1"})),
    ],
)
def test_a_refused_edit_commits_nothing(
    branch: Branch, isolation: Any, error: type[Exception], edit: Work
) -> None:
    with pytest.raises(error), branch.transaction(isolation) as tx:
        tx.set("a", {"flow": 2})
        edit(tx)
    assert props(branch) == {"flow": 1}


def test_a_take_succeeds_while_there_is_enough(branch: Branch) -> None:
    def take(tx: Transaction) -> None:
        tx.require("a", "flow", at_least=0.75)
        tx.add("a", {"flow": -0.75})

    branch.run(take, "weak")
    with pytest.raises(ConditionFailed, match=r"'flow' of 'a' must be at least 0\.75"):
        branch.run(take, "strong")
    assert props(branch) == {"flow": 0.25}


@pytest.mark.parametrize(
    "call",
    [
        lambda tx: tx.set("a", {"x": 2**63}),
        lambda tx: tx.set("a", {"x": [[1]]}),
        lambda tx: tx.set("a", {"x": [None]}),
        lambda tx: tx.set("a", {"x": {"y": 1}}),
        lambda tx: tx.set("a", {"x": "\ud800"}),
        lambda tx: tx.set("a", {1: 1}),
        lambda tx: tx.set("a", [1]),
        lambda tx: tx.get(7),
        lambda tx: tx.get_many("ab"),
        lambda tx: tx.links_from(b"a"),
        lambda tx: tx.set_content("a", "text"),
        lambda tx: tx.set_content("a", bytes((16 << 20) + 1)),
        lambda tx: tx.traverse("a", direction="up"),
        lambda tx: tx.traverse("a", max_depth=-1),
        lambda tx: [tx.delete("a") for _ in range(100_001)],
    ],
)
def test_bad_input_is_refused_at_the_call(db: Database, call: Work) -> None:
    with pytest.raises(InvalidArgument):
        call(db.branch("main").transaction("weak"))


def test_a_request_over_the_limit_ends_no_other_transaction(branch: Branch) -> None:
    bystander = branch.transaction("weak")
    assert bystander.get("a") is not None
    with pytest.raises(InvalidArgument, match="95 MiB"):
        branch.transaction("weak").get("x" * (100 << 20))
    assert bystander.get("root") is not None


def test_bad_settings_are_refused(tmp_path: Path, branch: Branch) -> None:
    with pytest.raises(InvalidArgument, match="cannot read"):
        branchgraph.connect(tmp_path / "client.json")
    with pytest.raises(InvalidArgument, match="host:port"):
        branchgraph.connect(nodes=["127.0.0.1"])
    with pytest.raises(InvalidArgument, match="token"):
        branchgraph.connect(nodes=["127.0.0.1:1"], token="x" * 20_000)
    with pytest.raises(InvalidArgument, match="'strong' or 'weak'"):
        branch.transaction("medium")  # type: ignore[arg-type]
    with pytest.raises(InvalidArgument), branch.transaction(at=set_flow(branch, 2)) as tx:
        tx.set("a", {"flow": 3})


def test_branches_are_missing_or_taken(db: Database, branch: Branch) -> None:
    with pytest.raises(NotFound):
        db.branch("no such branch")
    with pytest.raises(AlreadyExists):
        branch.fork("main")
    db.delete_branch(branch.name)
    with pytest.raises(NotFound):
        db.delete_branch(branch.name)
    with pytest.raises(NotFound):
        set_flow(branch, 2)


def test_a_strong_transaction_conflicts_where_a_weak_one_overwrites(branch: Branch) -> None:
    def overtaken(tx: Transaction) -> None:
        flow = props(tx)["flow"]
        set_flow(branch, 100)
        tx.set("a", {"flow": flow + 1})
        tx.commit()

    with pytest.raises(Conflict):
        overtaken(branch.transaction("strong"))
    overtaken(branch.transaction("weak"))
    assert props(branch) == {"flow": 101}


def test_a_caught_error_still_ends_the_transaction(branch: Branch) -> None:
    tx = branch.transaction("strong")
    tx.set("a", {"flow": 2})
    tx.create("a")
    with pytest.raises(AlreadyExists):
        tx.get("a")
        tx.commit()
    with pytest.raises(AlreadyExists):
        tx.commit()
    assert props(branch) == {"flow": 1}


def test_a_stamp_past_retention_has_expired(db: Database) -> None:
    with pytest.raises(Expired):
        db.branch("main").transaction("weak", at=1).get("root")
    with pytest.raises(Expired):
        db.branch("main").fork("ancient", at=1)


def test_a_wrong_or_weak_token_is_denied(cluster: Cluster, db: Database, branch: Branch) -> None:
    for token in ("", "wrong"):
        with pytest.raises(Denied):
            branchgraph.connect(cluster.config, token=token).branch("main")
    request = tokens_pb2.CreateTokenRequest(user="visitor", role=tokens_pb2.READER)
    secret = db.call("Tokens/CreateToken", request, tokens_pb2.TokenInfo).secret
    visited = branchgraph.connect(cluster.config, token=secret).branch(branch.name)
    assert props(visited) == {"flow": 1}
    with pytest.raises(Denied):
        set_flow(visited, 2)
