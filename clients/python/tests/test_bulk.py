"""The calls that move many entities or links at once."""

import math
import random
import struct
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster
from reading import props

from branchgraph import Branch, Conflict, InvalidArgument, Link, NotFound, StillLinked
from branchgraph.v1.frames_pb2 import Column, Frame
from branchgraph.v1.transactions_pb2 import Edit

ODD: dict[str, dict[str, Any]] = {
    "007": {"count": 2**63 - 1, "level": 0.1, "wet": True, "name": "NA", "any": 1, "nan": math.nan},
    "7": {"count": -(2**53) - 1, "level": -math.inf, "name": "", "any": 1.0, "raw": b"\0"},
    "NA": {"wet": False, "any": "1", "list": [1, 2.5, "x"], "nan": 1.5},
    "ü\0 ": {"list": [], "any": True},
    "1e3": {},
}


def filled(branch: Branch, count: int) -> list[str]:
    """Entities of the type Cell, each with its number and a link to "b"."""
    ids = [f"cell/{number}" for number in range(count)]
    with branch.transaction("weak") as tx:
        for number, id in enumerate(ids):
            tx.create(id, "Cell", {"number": number})
            tx.link(id, "drains_to", "b", {"share": number / 2}, key="k")
    return ids


def test_values_gaps_and_ids_survive_a_round_trip(branch: Branch) -> None:
    with branch.transaction() as tx:
        for id in ODD:
            tx.create(id, "Odd", {"count": 0, "wet": "stale"})
    source = branch.fork(branch.name + "-source")
    with source.transaction() as tx:
        for id, values in ODD.items():
            tx.set(id, {"count": None, "wet": None, **values})
    frame = source.run(lambda tx: tx.entities_frame("Odd"))

    assert frame.index.name == "id"
    kinds = {name: str(frame[name].dtype) for name in ("count", "level", "wet", "nan", "any")}
    assert list(kinds.values()) == ["Int64", "float64", "boolean", "Float64", "object"]
    branch.write_frame(frame)

    for id, values in ODD.items():
        assert repr(sorted(props(branch, id).items())) == repr(sorted(values.items()))


def test_frames_take_pages_and_show_a_fork_with_the_transactions_edits(branch: Branch) -> None:
    ids = filled(branch, 9000)
    fork = branch.fork(branch.name + "-fork")
    numbers = pd.DataFrame({"twice": np.arange(9000, dtype="uint16") * 2}, index=ids)
    assert fork.write_frame(numbers)

    with fork.transaction("weak") as tx:
        tx.delete(ids[0])
        tx.set_frame(pd.DataFrame({"twice": [-5, -1]}, index=[ids[1], ids[1]]))
        cells = tx.entities_frame(type="Cell").sort_values("number")
        links = tx.links_frame(type="drains_to").sort_values("share")
        assert len(tx.entities_frame()) == 9002
        assert len(tx.links_frame(props=[]).columns) == 4
        assert tx.entities_frame(ids=ids[::-1], props=[]).index.tolist() == ids[:0:-1]

    assert cells.index.tolist() == ids[1:]
    assert cells["twice"].tolist() == [-1, *range(4, 18000, 2)]
    assert cells["twice"].dtype == "int64"
    assert links.columns.tolist() == ["source", "type", "target", "key", "share"]
    assert links.to_numpy().tolist() == [
        [ids[n], "drains_to", "b", "k", n / 2] for n in range(1, 9000)
    ]


def test_an_entity_that_spans_pages_is_whole(branch: Branch) -> None:
    wide = {f"p{number}": number for number in range(17_000)}
    with branch.transaction() as tx:
        tx.set("b", wide)
        for number in range(5000):
            tx.link("b", "feeds", "a", key=str(number))
    with branch.transaction() as tx:
        assert tx.entities_frame("Lake", ["p0", "p9999"]).to_dict("index") == {
            "b": {"p0": 0, "p9999": 9999}
        }
        assert tx.links_frame("feeds")["key"].astype(int).sort_values().tolist() == [*range(5000)]
        b, nobody, a = tx.get_many(["b", "nobody", "a"], links=True)
        assert b and b.links == list(tx.links_from("b")) and len(b.links) == 5000
        assert nobody is None
        assert a and a.links == [Link("a", "flows_to", "b", "k", {})]


def test_chosen_props_and_empty_frames(branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.link("b", "seeps", "a", {"type": "karst"}, key="k")
        frame = tx.entities_frame(
            ids=["b", "nobody", "a"], props=["unknown", "flow"], missing_ok=True
        )
        assert frame.index.tolist() == ["b", "a"]
        assert frame.isna().to_dict("list") == {"unknown": [True, True], "flow": [True, False]}
        assert tx.links_frame("seeps").to_dict("records") == [
            {"source": "b", "type": "seeps", "target": "a", "key": "k", "props.type": "karst"}
        ]
        assert tx.entities_frame("Dam", ["height"]).shape == (0, 1)
        assert tx.links_frame("none").shape == (0, 4)
        assert branch.write_frame(tx.entities_frame(ids=[])) is None


def test_a_strong_frame_conflicts_with_a_later_write(branch: Branch) -> None:
    tx = branch.transaction("strong")
    frame = tx.entities_frame("Reach")
    branch.run(lambda other: other.set("a", {"flow": 7}))
    tx.set_frame(frame + 1)
    with pytest.raises(Conflict):
        tx.commit()


def test_set_frame_is_atomic_and_write_frame_has_no_limit(branch: Branch) -> None:
    with pytest.raises(NotFound), branch.transaction() as tx:
        tx.set_frame(pd.DataFrame({"flow": [2, 3]}, index=["a", "nobody"]))
    assert props(branch) == {"flow": 1}
    ids = filled(branch, 70)
    large = pd.DataFrame({"blob": [bytes(1 << 20)] * 70}, index=ids)
    with pytest.raises(InvalidArgument, match="64 MiB"):
        branch.transaction().set_frame(large)
    branch.write_frame(large)
    assert len(props(branch, ids[-1])["blob"]) == 1 << 20


@pytest.mark.parametrize(
    "frame",
    [
        {"flow": [2]},
        pd.DataFrame({"flow": [2]}),
        pd.DataFrame({0: [2]}, index=["a"]),
        pd.DataFrame([[2, 3]], columns=["flow", "flow"], index=["a"]),
        pd.DataFrame({"flow": np.array([2**63], "uint64")}, index=["a"]),
        pd.DataFrame({"flow": pd.to_timedelta(["1 day"])}, index=["a"]),
        pd.DataFrame({"flow": [1j]}, index=["a"]),
    ],
)
def test_a_frame_that_cannot_be_stored_is_refused(branch: Branch, frame: Any) -> None:
    with pytest.raises(InvalidArgument):
        branch.write_frame(frame)
    assert props(branch) == {"flow": 1}


@pytest.mark.parametrize(
    "column",
    [
        Column(name="flow", rows=struct.pack("<i", 1), flags=b"\1"),
        Column(name="flow", rows=struct.pack("<i", -1)),
        Column(name="flow", rows=bytes(3)),
        Column(name="flow", rows=bytes(4), integers=bytes(7)),
        Column(name="flow", rows=bytes(4), flags=b"\1", texts=["both"]),
        Column(name="n" * 500, rows=bytes(4 * 200_000)),
    ],
)
def test_a_node_refuses_a_malformed_column(branch: Branch, column: Column) -> None:
    with pytest.raises(InvalidArgument), branch.transaction() as tx:
        tx._edit("a", Edit(set_frame=Frame(ids=["a"], columns=[column])))


@pytest.mark.parametrize("count", [3, 20_000])
def test_detach_takes_the_incoming_links(branch: Branch, count: int) -> None:
    ids = filled(branch, count)
    fork = branch.fork(branch.name + "-fork")
    with pytest.raises(StillLinked), fork.transaction() as tx:
        tx.delete("b")
    again = [Link(ids[1], "drains_to", "b", "k", {})]
    with fork.transaction() as tx:
        tx.link("b", "loop", "b")
        tx.link("root", "new", "b")
        tx.delete("b", detach=True)
        assert tx.links_frame()["target"].tolist() == ["a"]
        tx.create("b")
        tx.link(ids[1], "drains_to", "b", key="k")
        assert list(tx.links_to("b")) == again
    with fork.transaction() as tx:
        assert list(tx.links_to("b")) == again
        assert sorted(tx.links_frame()["source"]) == [ids[1], "root"]
    assert branch.digest().links == count + 2


def test_a_traversal_returns_the_links_that_it_followed(branch: Branch) -> None:
    ids = filled(branch, 5000)
    with branch.transaction() as tx:
        tx.link("b", "flows_to", "a", {"km": 2}, key="back")
        assert tx.traverse_links("a", type="flows_to") == [
            Link("a", "flows_to", "b", "k", {}),
            Link("b", "flows_to", "a", "back", {"km": 2}),
        ]
        upstream = tx.traverse_links("b", "in", max_depth=1)
        assert sorted(link.source for link in upstream) == sorted(["a", *ids])


def test_a_small_heap_takes_a_frame_of_five_columns_and_refuses_ten(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", "--jvm-option=-Xmx512m")
    try:
        with cluster.connect(timeout=120) as db:
            main = db.branch("main")
            ids = [f"reach/{number}" for number in range(99_000)]
            with main.transaction("weak") as tx:
                for id in ids:
                    tx.create(id, kept=True)
            frame = pd.DataFrame({f"q{day}": day + 0.5 for day in range(10)}, index=ids)
            with pytest.raises(InvalidArgument, match="for one request"):
                main.run(lambda tx: tx.set_frame(frame), "weak")
            main.run(lambda tx: tx.set_frame(frame.iloc[:, :5]), "weak")
            assert props(main, ids[-1]) == {f"q{day}": day + 0.5 for day in range(5)}
    finally:
        cluster.down()


def test_a_small_heap_takes_and_returns_entities_near_their_limit(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", "--jvm-option=-Xmx512m")
    try:
        with cluster.connect(timeout=120) as db:
            main = db.branch("main")
            series = {f"q{day}": [day + 0.5] * 90_000 for day in range(15)}
            main.run(lambda tx: tx.create("gauge", props=series, kept=True), "weak")
            assert props(main, "gauge") == series
            texts = {f"t{day}": "x" * 1_000_000 for day in range(15)}
            for id in "ab":
                with main.transaction("weak") as tx:
                    tx.create(id, props=texts, kept=True)
            assert [row.props == texts for row in db.rows("main", ["a", "b"])] == [True, True]
    finally:
        cluster.down()


@pytest.mark.parametrize("turn", range(2))
def test_large_frames_do_what_their_rows_would(branch: Branch, turn: int) -> None:
    """Along a chain of forks, each of which deletes and creates some of the entities."""
    seed = random.randrange(1 << 30)
    print("seed", seed)
    dice = random.Random(seed)
    ids = filled(branch, 1500)
    model: dict[str, dict[str, Any]] = {id: {"number": number} for number, id in enumerate(ids)}
    values = [None, 1, 2.5, True, "text", b"raw", [1, "x"]]
    for step in range(40):
        if step % 10 == 5:
            branch = branch.fork(f"{branch.name}-{step}")
        with branch.transaction() as tx:
            for id in dice.sample(ids, dice.choice([0, 2])):
                if model.pop(id, None) is None:
                    tx.create(id, "Cell")
                    model[id] = {}
                else:
                    tx.delete(id)
        tables = []
        for _ in range(dice.choice([1, 1, 3])):
            rows = dice.sample(sorted(model), dice.choice([3, 300, 1200]))
            names = dice.sample(["number", "x", "yy"], dice.randint(1, 3))
            cells = {name: dice.choices(values, k=len(rows)) for name in names}
            tables.append(pd.DataFrame(cells, rows, dtype=object))
        absent = dice.choice([*(id for id in ids if id not in model), "nobody"])
        with pytest.raises(NotFound, match=f"'{absent}'"), branch.transaction("weak") as tx:
            tx.set_frame(pd.DataFrame({"x": -1}, [*tables[0].index, absent]))
        with branch.transaction(dice.choice(["weak", "strong"])) as tx:
            for table in tables:
                tx.set_frame(table)
                for id, row in table.to_dict("index").items():
                    model[id] = {k: v for k, v in (model[id] | row).items() if v is not None}
            if dice.random() < 0.3:
                assert props(tx, id) == model[id]
        stored = branch.run(lambda tx: {each.id: each.props for each in tx.scan("Cell")})
        assert {id: repr(sorted(row.items())) for id, row in stored.items()} == {
            id: repr(sorted(row.items())) for id, row in model.items()
        }


@pytest.mark.parametrize("grown", ["inherited", "before", "meanwhile"])
def test_a_large_frame_keeps_an_entity_within_its_limits(branch: Branch, grown: str) -> None:
    ids = filled(branch, 1000)

    def grow(where: Branch) -> None:
        for part in range(10):
            names = range(part, 49_999, 10)
            where.run(lambda tx: tx.set(ids[7], {f"p{name}": 1 for name in names}))  # noqa: B023

    if grown == "inherited":
        grow(branch)
    fork = branch.fork(branch.name + "-fork")
    if grown == "before":
        grow(fork)
    fork.write_frame(pd.DataFrame({"number": -1}, ids))
    if grown == "meanwhile":
        grow(fork)
    with pytest.raises(InvalidArgument, match="too many"):
        fork.write_frame(pd.DataFrame({"one more": 1}, ids))
    assert props(fork, ids[0]) == {"number": -1}
