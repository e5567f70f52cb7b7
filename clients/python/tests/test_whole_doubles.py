"""A frame's whole doubles are compared with the present, and only when its note cannot tell."""

from collections.abc import Callable
from typing import Any, Literal

import pandas as pd
import pytest
from cluster import NODES, Cluster
from reading import props

from branchgraph import Branch, InvalidArgument, Transaction


def doubles(id: str, **values: float) -> Any:
    return pd.DataFrame(values, [id], dtype=float)


def store(branch: Branch, id: str, flow: float) -> None:
    branch.run(lambda tx: tx.set(id, {"flow": flow}))


@pytest.mark.parametrize("isolation", ["strong", "weak", None])
def test_an_integer_that_another_client_has_replaced_does_not_come_back(
    cluster: Cluster, branch: Branch, isolation: Literal["strong", "weak"] | None
) -> None:
    for node in range(NODES):
        with cluster.connect(node) as db:
            other = db.branch(branch.name)
            for flow in range(5):
                store(other, "a", flow)
                store(branch, "a", 0.5)
                if isolation is None:
                    other.write_frame(doubles("a", flow=flow))
                else:
                    with other.transaction(isolation) as tx:
                        tx.set_frame(doubles("a", flow=flow))
                assert type(props(other)["flow"]) is float


def make_anew(tx: Transaction) -> None:
    tx.delete("a", detach=True)
    tx.create("a", kept=True)


@pytest.mark.parametrize(
    "replace",
    [
        make_anew,
        lambda tx: tx.set("a", {"flow": None}),
        lambda tx: tx.put("a", props={"flow": 0.5}),
        lambda tx: tx.add("a", {"flow": 0.5}),
        lambda tx: tx.set_frame(doubles("a", flow=0.5)),
        lambda tx: tx.query("MATCH (n:Reach) SET n.flow = 0.5"),
    ],
)
def test_nor_does_one_that_the_transaction_has_replaced(
    branch: Branch, replace: Callable[[Transaction], object]
) -> None:
    with branch.transaction() as tx:
        replace(tx)
        tx.set_frame(doubles("a", flow=1))
    assert repr(props(branch)["flow"]) == "1.0"


def test_the_comparison_gives_a_writer_of_other_cells_no_conflict(branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.set("a", {"name": "weir"})
        tx.set_frame(doubles("a", flow=2))
        tx.set_frame(doubles("b", flow=2))
        tx.set_frame(doubles("a", width=2))
        store(branch, "a", 0.5)
        store(branch, "b", 0.5)
    assert repr(props(branch)["flow"]) == "2.0"


def test_it_is_with_the_present_also_after_a_read(branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.get("b")
        store(branch, "a", 0.5)
        tx.set_frame(doubles("a", flow=1))
    assert repr(props(branch)["flow"]) == "1.0"


def test_it_does_not_queue_behind_its_own_transaction(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    retrying, skips = Branch._retrying, []

    def noting(self: Branch, begin: Any, attempt: Any) -> Any:
        skips.append(begin.skips_queues)
        return retrying(self, begin, attempt)

    monkeypatch.setattr(Branch, "_retrying", noting)
    with branch.transaction() as tx:
        tx.get("a")
        tx.set_frame(doubles("a", flow=1))
    assert skips == [True]


def test_a_large_integer_that_pandas_has_rounded_is_refused(branch: Branch) -> None:
    store(branch, "a", 2**60 + 1)
    store(branch, "b", 2**60)
    read = branch.run(lambda tx: tx.entities_frame(ids=["a", "b"]))
    rounded = read.reindex(["a", "b", "root"])
    with pytest.raises(InvalidArgument, match="rounded"):
        branch.write_frame(rounded)
    branch.write_frame(rounded.drop("a"))
    branch.write_frame(read.astype("Int64").reindex(rounded.index))
    assert repr([props(branch, id)["flow"] for id in "ab"]) == repr([2**60 + 1, 2**60])


@pytest.mark.parametrize(
    "combine",
    [
        lambda reaches, lakes: pd.concat([reaches, lakes]),
        lambda reaches, lakes: pd.concat([reaches, lakes]).loc[["a"]],
        lambda reaches, lakes: reaches.combine_first(lakes),
        lambda reaches, lakes: lakes.combine_first(reaches),
        lambda reaches, lakes: reaches.reindex(["a", "b"]),
    ],
)
def test_integers_survive_rows_of_doubles_that_are_added(branch: Branch, combine: Any) -> None:
    store(branch, "b", 2.5)
    frames = branch.run(lambda tx: [tx.entities_frame(each) for each in ("Reach", "Lake")])
    branch.write_frame(combine(*frames))
    assert repr(props(branch)["flow"]) == "1"


@pytest.mark.parametrize(
    "change",
    [
        lambda read: read.where(read < 2, 2.5),
        lambda read: read.where(read < 2, 2.5).loc[["a"]],
        lambda read: read.where(read < 2),
        lambda read: read.where(read < 2).fillna(0),
        lambda read: read["flow"].clip(upper=1.5),
        lambda read: read.astype(float).assign(checked=True),
        lambda read: read.assign(depth=0.5).apply(lambda row: row, axis=1),
    ],
)
def test_integers_survive_a_double_that_pandas_puts_among_them(branch: Branch, change: Any) -> None:
    store(branch, "b", 2)
    read = branch.run(lambda tx: tx.entities_frame(ids=["a", "b"]))
    branch.write_frame(change(read))
    assert repr(props(branch)["flow"]) == "1"


def test_so_do_they_a_change_to_the_doubles_beside_them_row_by_row(branch: Branch) -> None:
    branch.run(lambda tx: tx.set("a", {"depth": 0.5}))
    with branch.transaction() as tx:
        tx.set_frame(tx.entities_frame("Reach").apply(lambda row: row.replace(0.5, 2), axis=1))
    assert repr(sorted(props(branch).items())) == "[('depth', 2.0), ('flow', 1)]"


def test_a_cast_alone_retypes_a_column_with_gaps_beside_others(branch: Branch) -> None:
    branch.run(lambda tx: tx.set("b", {"depth": 0.5, "name": "Erie"}))
    branch.write_frame(branch.run(lambda tx: tx.entities_frame()).astype({"flow": float}))
    assert repr(props(branch)) == "{'flow': 1.0}"
