"""Cypher through the client. The language itself is tested by the TCK."""

import itertools
import math
from time import monotonic
from typing import Any

import numpy as np
import pytest

from branchgraph import (
    Branch,
    Conflict,
    Database,
    Entity,
    InvalidArgument,
    Link,
    NotFound,
    Path,
    Transaction,
    Unavailable,
    _query,
)
from branchgraph._conversation import Conversation
from branchgraph._errors import NodeLost

MANY = 200_000


def test_rows_hold_what_get_and_links_from_give(branch: Branch) -> None:
    result = branch.query("MATCH p = (r:Reach)-[f]->(l) RETURN r, f, p, elementId(l) AS id")
    with branch.transaction() as tx:
        a, b, (link,) = tx.get("a"), tx.get("b"), tx.links_from("a")
    assert a and b
    assert result.columns == ["r", "f", "p", "id"]
    assert list(result) == [(a, link, Path([a, b], [link]), "b")]
    assert list(result.frame()["id"]) == ["b"]


def test_a_lone_query_commits_and_keeps_what_it_creates(branch: Branch) -> None:
    result = branch.query(
        "MATCH (a {`~id`: 'a'}) CREATE (a)-[f:feeds {`~key`: 'k', km: 2}]->(g:Gauge $g) RETURN f",
        {"g": {"~id": "g", "levels": np.array([1.5, 2])}},
    )
    assert list(result) == [(Link("a", "feeds", "g", "k", {"km": 2}),)]
    assert result.stamp
    assert branch.transaction(at=result.stamp).get("g") == Entity(
        "g", "Gauge", {"levels": [1.5, 2.0]}, kept=True
    )
    assert list(branch.query("MATCH (g:Gauge) RETURN g", at=result.stamp - 1)) == []
    assert list(branch.query("MATCH (g:Gauge) RETURN count(g)", isolation="weak")) == [(1,)]
    with pytest.raises(InvalidArgument, match="read-only"):
        branch.query("CREATE ()", at=result.stamp)


def test_parameters_stay_data(branch: Branch) -> None:
    value: object = {"'}) DETACH DELETE n //": [None, True, -(2**63), 0.5, "🌊", b"\0", {}]}
    assert list(branch.query("RETURN $x", {"x": value})) == [(value,)]
    assert math.isnan(next(iter(branch.query("RETURN $x", {"x": math.nan})))[0])
    with pytest.raises(InvalidArgument, match="parameter 'x'"):
        branch.query("RETURN $x", {"x": {1, 2}})


def test_queries_and_edits_of_a_transaction_see_each_other(branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.set("a", {"flow": 2})
        tx.query("MATCH (r:Reach) SET r.flow = r.flow * 10")
        assert tx.get("a") == Entity("a", "Reach", {"flow": 20})
        tx.add("a", {"flow": 1})
        assert list(tx.query("MATCH (r:Reach) RETURN r.flow")) == [(21,)]
    assert list(branch.query("MATCH (r:Reach) RETURN r.flow")) == [(21,)]


def test_a_query_that_fails_changes_nothing_and_its_transaction_goes_on(branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.set("a", {"flow": 2})
        with pytest.raises(InvalidArgument, match=r"line 2, column 21: .*divided by zero"):
            tx.query("UNWIND [1, 0] AS x CREATE (n:Gauge)\nRETURN 0 + 0 + 0, 1 / x")
        with pytest.raises(InvalidArgument, match="exists already"):
            tx.query("CREATE (:Gauge), ({`~id`: 'b'})")
        with pytest.raises(InvalidArgument, match="100,000 edits"):
            tx.query("UNWIND range(1, 100000) AS i CREATE (:Gauge)", timeout=120)
    assert list(branch.query("MATCH (n:Gauge|Reach) RETURN n.flow")) == [(2,)]


def test_a_result_streams_and_shows_the_edits_before_its_query(branch: Branch) -> None:
    with branch.transaction() as tx:
        endless = tx.query("UNWIND range(1, 2000000000) AS i MATCH (r {`~id`: 'a'}) RETURN r.flow")
        tx.set("a", {"flow": 2})
        assert {row for row, _ in zip(endless, range(MANY), strict=False)} == {(1,)}
        endless.close()
        with pytest.raises(InvalidArgument, match="closed"):
            list(endless)


def test_a_large_result_is_read_once(branch: Branch) -> None:
    result = branch.query("UNWIND range(1, $n) AS i RETURN i, $s", {"n": MANY, "s": "x" * 50})
    assert [i for i, _ in result] == list(range(1, MANY + 1))
    with pytest.raises(InvalidArgument, match="only once"):
        list(result)


def test_an_error_in_a_later_page_is_raised_every_time(branch: Branch) -> None:
    result = branch.query("UNWIND range($n, 0, -1) AS i RETURN 1 / i", {"n": MANY})
    for _ in range(2):
        with pytest.raises(InvalidArgument, match="divided by zero"):
            list(result)


def test_a_frame_keeps_large_ints(branch: Branch) -> None:
    frame = branch.query("UNWIND [9007199254740993, null] AS i RETURN i, i > 0 AS b").frame()
    assert frame["i"][0] == 9007199254740993
    assert [str(kind) for kind in frame.dtypes] == ["Int64", "boolean"]
    assert list(branch.query("MATCH (n:None) RETURN n.x AS x").frame().columns) == ["x"]
    assert branch.query("RETURN null AS x").frame()["x"].tolist() == [None]


@pytest.mark.parametrize(
    "levels",
    [[0.5, 7, math.nan], [math.nan, None, 1.0], [7, 7.0, None], ["dry", math.nan, 2**60]],
    ids=str,
)
def test_a_frame_that_is_written_back_changes_nothing(branch: Branch, levels: list[Any]) -> None:
    with branch.transaction() as tx:
        for id, other, level in zip("xyz", "yzx", levels, strict=True):
            tx.create(id, "Gauge", {"other": other}, kept=True)
            tx.set(id, {"level": level})
    for columns in ("g.level AS level", "g.level AS level, g.other AS other"):
        read = f"MATCH (g:Gauge) RETURN elementId(g) AS id, {columns} ORDER BY id"
        before = str(list(branch.query(read)))
        branch.write_frame(branch.query(read).frame().set_index("id"))
        assert str(list(branch.query(read))) == before


def test_an_index_command_whose_reply_is_lost_acts_once(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    receive, losses = Conversation._receive, itertools.cycle([True, False])

    def lose_every_other(*arguments: Any) -> Any:
        reply = receive(*arguments)
        if next(losses):
            raise NodeLost("the connection broke")
        return reply

    monkeypatch.setattr(Conversation, "_receive", lose_every_other)
    try:
        branch.query("CREATE INDEX once FOR (r:Once) ON (r.code)")
        assert "once" in [row[0] for row in branch.query("SHOW INDEXES")]
        branch.query("DROP INDEX once")
        assert "once" not in [row[0] for row in branch.query("SHOW INDEXES")]
    finally:
        branch.query("DROP INDEX once IF EXISTS")


def test_a_strong_query_conflicts_with_a_phantom(branch: Branch) -> None:
    tx = branch.transaction()
    tx.query("MERGE (:Gauge {code: 7})")
    branch.query("MERGE (:Gauge {code: 7})")
    with pytest.raises(Conflict):
        tx.commit()


def test_a_query_on_many_branches(db: Database, branch: Branch) -> None:
    names = [f"{branch.name}-{i:02}" for i in range(20)]
    for i, fork in enumerate(branch.fork_many(names)):
        fork.query("MATCH (r:Reach) SET r.flow = $i", {"i": i})
    result = db.query(f"{branch.name}-*", "MATCH (r:Reach) WHERE r.flow > 0 RETURN r.flow AS q")
    assert result.columns == ["branch", "q"]
    assert list(result) == [(name, i) for i, name in enumerate(names) if i]
    with pytest.raises(InvalidArgument, match="may only read"):
        db.query(f"{branch.name}-*", "CREATE ()")
    with pytest.raises(NotFound):
        db.query("no such *", "RETURN 1")


def test_a_query_ends_with_its_timeout(branch: Branch) -> None:
    with pytest.raises(Unavailable):
        branch.query(
            "UNWIND range(1, 2000000000) AS i UNWIND range(1, i) AS k RETURN count(*)", timeout=1
        )
    assert list(branch.query("RETURN 1")) == [(1,)]


def test_a_query_that_has_used_its_timeout_is_not_run_again(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    runs = []

    def time_out(transaction: Transaction, request: object, timeout: float) -> None:
        runs.append(request)
        transaction._conversation.called_at = monotonic() - timeout
        raise NodeLost("the time ran out")

    monkeypatch.setattr(_query, "alone", time_out)
    with pytest.raises(Unavailable):
        branch.query("RETURN 1", timeout=0.1)
    assert len(runs) == 1


@pytest.mark.parametrize("timeout", [1e7, 9e11])
def test_a_timeout_may_be_far_longer_than_any_query(branch: Branch, timeout: float) -> None:
    assert list(branch.query("CREATE (g {n: 1}) RETURN g.n", timeout=timeout)) == [(1,)]
    branch.query("DROP INDEX absent IF EXISTS", timeout=timeout)


def test_a_frame_of_many_branches_keeps_their_names_beside_a_column_named_branch(
    db: Database, branch: Branch
) -> None:
    frame = db.query([branch.name], "RETURN 'left' AS branch").frame()
    assert list(frame.columns) == ["branch", "branch"]
    assert frame.to_numpy().tolist() == [[branch.name, "left"]]
