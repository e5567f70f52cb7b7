"""Frames and tables keep every value as it is stored, or refuse it."""

import datetime
import decimal
import math
import random
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from reading import props

from branchgraph import Branch, Database, InvalidArgument

KINDS: list[list[Any]] = [
    [0, -3, 2**53],
    [2**53 + 1, -(2**63)],
    [0.0, -0.0, 3.0, 0.1, math.inf],
    [math.nan],
    [True, False],
    ["", "NaN", "1"],
    [b"", b"1\0"],
    [[], [1, 2.0, math.nan], ["a"]],
    [None],
]
IDS = ["a", "b"]


def stored(branch: Branch, ids: list[str]) -> str:
    return repr([sorted(props(branch, id).items()) for id in ids])


@pytest.mark.parametrize("seed", range(4))
def test_any_mix_of_kinds_is_read_exactly_and_written_back_unchanged(
    db: Database, branch: Branch, seed: int
) -> None:
    dice = random.Random(seed)
    mixes = {f"p{i}": [*chain(*dice.sample(KINDS, dice.randint(1, 3)))] for i in range(150)}
    model = {f"e{i}": {name: dice.choice(mix) for name, mix in mixes.items()} for i in range(9)}
    ids = list(model)
    blank = branch.fork(branch.name + "-blank")
    with branch.transaction() as tx, blank.transaction() as other:
        for id, values in model.items():
            other.create(id, "Mixed")
            tx.create(id, "Mixed")
            tx.set(id, values)

    frame = branch.run(lambda tx: tx.entities_frame(ids=ids))
    table = db.table([branch], ids).loc[branch.name]
    pd.testing.assert_frame_equal(frame, table)
    for name in frame:
        for id, read in frame[name].items():
            value = model[str(id)][name]
            assert value is None or read == value or repr(read) == repr(value) or math.isnan(read)
    for read in (frame.iloc[::-1], table):
        blank.write_frame(read)
        assert stored(blank, ids) == stored(branch, ids)


def test_integers_among_doubles_compute_as_doubles_and_stay_unless_changed(
    branch: Branch, tmp_path: Path
) -> None:
    with branch.transaction() as tx:
        tx.set("b", {"flow": 2.5})
        tx.set("root", {"flow": 0})
        frame = tx.entities_frame(ids=["a", "b", "root"], props=["flow"])
    assert frame["flow"].dtype == "float64"
    frame.to_parquet(tmp_path / "flows.parquet")
    frame = pd.read_parquet(tmp_path / "flows.parquet")
    frame.loc["a", "flow"] = 4
    branch.write_frame(frame["flow"])
    assert repr([props(branch, id)["flow"] for id in ("a", "b", "root")]) == "[4.0, 2.5, 0]"


def arrow(values: Any, kind: Any = None) -> Any:
    return pd.arrays.ArrowExtensionArray(pa.array(values, kind))


@pytest.mark.parametrize(
    ("column", "first"),
    [
        (pd.Categorical([2**53 + 1, None], [2**53 + 1]), 2**53 + 1),
        (pd.Categorical([True, None]), True),
        (pd.Categorical(["dry", None]), "dry"),
        (pd.array([2**63 - 1, None], "UInt64"), 2**63 - 1),
        (pd.arrays.SparseArray([2.5, math.nan]), 2.5),
        (arrow([2**53 + 1, None]), 2**53 + 1),
        (arrow([math.nan, None]), math.nan),
        (arrow([[2**53 + 1], None]), [2**53 + 1]),
        (arrow([2**53 + 1, None], pa.dictionary(pa.int8(), pa.int64())), 2**53 + 1),
        (arrow([1, None], pa.timestamp("ns", "UTC")), "1970-01-01T00:00:00.000000001+00:00"),
        ([np.array(["x", "y"], object), None], ["x", "y"]),
        ([np.array(["2030-06-01"], "M8[s]"), None], ["2030-06-01T00:00:00"]),
        (pd.to_datetime(["2030-06-01 12:00:00.000000001", None]), "2030-06-01T12:00:00.000000001"),
        (pd.to_datetime(["2030-06-01 12:00+02:00", None]), "2030-06-01T12:00:00+02:00"),
        ([datetime.date(2030, 6, 1), None], "2030-06-01"),
        (pd.PeriodIndex(["2030-06", None], freq="M"), "2030-06"),
    ],
)
def test_a_gap_does_not_change_its_neighbour(branch: Branch, column: Any, first: Any) -> None:
    branch.write_frame(pd.DataFrame({"flow": column}, index=IDS))
    assert stored(branch, IDS) == repr([[("flow", first)], []])


@pytest.mark.parametrize(
    "column",
    [
        arrow([[2**53 + 1, None]]),
        arrow([1], pa.duration("ms")),
        arrow([1], pa.time64("ns")),
        [decimal.Decimal("0.1")],
        [np.timedelta64(1, "ns")],
        [[pd.NaT]],
        [np.array([[1], [2]])],
        [np.array(["x", None], object)],
    ],
)
def test_what_would_lose_digits_or_its_unit_is_refused(branch: Branch, column: Any) -> None:
    with pytest.raises(InvalidArgument):
        branch.write_frame(pd.DataFrame({"flow": column}, index=["a"]))
    assert props(branch) == {"flow": 1}


def test_timestamps_name_columns(db: Database, branch: Branch) -> None:
    hours = pd.date_range("2030-06-01", periods=2, freq="h")
    branch.write_frame(pd.DataFrame([[1.5, 2.5]], ["b"], hours))
    assert props(branch, "b") == {"2030-06-01T00:00:00": 1.5, "2030-06-01T01:00:00": 2.5}
    assert db.table([branch], ["b"], hours).to_numpy().tolist() == [[1.5, 2.5]]


def test_a_prop_that_no_row_has_is_an_error(db: Database, branch: Branch) -> None:
    with pytest.raises(InvalidArgument, match="'flwo'"):
        db.table([branch], IDS, ["flwo"])
    assert db.table([branch], IDS, ["flwo"], missing_ok=True)["flwo"].isna().all()
    with branch.transaction() as tx:
        for read in (tx.entities_frame, tx.links_frame):
            with pytest.raises(InvalidArgument, match="'flwo'"):
                read(props=["flwo"])


def test_a_prop_that_only_other_rows_have_is_an_empty_column(db: Database, branch: Branch) -> None:
    with branch.transaction() as tx:
        tx.set("a", {"flood": 1.5, "level": 2.0, "depth": 3.0})
        tx.link("b", "seeps", "a", {"km": 2})
    assert db.table([branch], ["b"], ["flood"])["flood"].isna().tolist() == [True]
    with branch.transaction() as tx:
        assert tx.entities_frame(ids=["b"], props=["level"])["level"].isna().tolist() == [True]
        branch.run(lambda other: other.set("a", {"flood": 0.0}))  # The search is no read of tx.
        tx.set("b", {"dry": True})
    with branch.transaction() as tx:
        assert tx.entities_frame("Lake", ["depth"])["depth"].isna().tolist() == [True]
        assert tx.links_frame("flows_to", ["km"])["km"].isna().tolist() == [True]


def test_a_prop_counts_if_the_transactions_own_snapshot_has_it(branch: Branch) -> None:
    branch.run(lambda tx: tx.set("a", {"peak": 1.0}))
    branch.tag("flood")
    branch.run(lambda tx: tx.set("a", {"peak": None}))
    with branch.transaction(at="flood") as tx:
        assert tx.entities_frame("Lake", ["peak"])["peak"].isna().tolist() == [True]
    with branch.transaction() as tx:
        tx.set("a", {"spill": 2.0})
        tx.link("b", "seeps", "a", {"loss": 2})
        assert tx.entities_frame("Lake", ["spill"])["spill"].isna().tolist() == [True]
        assert tx.links_frame("flows_to", ["loss"])["loss"].isna().tolist() == [True]


def test_a_prop_counts_if_the_tables_own_snapshot_has_it(
    db: Database, branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    branch.run(lambda tx: tx.set("a", {"crest": 1.0}))
    rows = db.rows([branch], ["b"], ["crest"])
    branch.run(lambda tx: tx.set("a", {"crest": None}))
    monkeypatch.setattr(db, "rows", lambda *_, **__: rows)  # As if it came during the call.
    assert db.table([branch], ["b"], ["crest"])["crest"].isna().tolist() == [True]


def test_add_refuses_a_nan(branch: Branch) -> None:
    with pytest.raises(InvalidArgument, match="NaN"):
        branch.run(lambda tx: tx.add("a", {"flow": math.nan}))
    assert props(branch) == {"flow": 1}


@pytest.mark.parametrize("in_fork", [3.0, 4])
def test_a_branchs_rows_of_a_table_are_written_back_unchanged(
    db: Database, branch: Branch, in_fork: float
) -> None:
    fork = branch.fork(branch.name + "-other")
    branch.run(lambda tx: (tx.set("a", {"level": 3}), tx.set("b", {"level": 0.5})))  # type: ignore[func-returns-value]
    fork.run(lambda tx: tx.set("a", {"level": in_fork}))
    table = db.table([branch, fork], ["a", "b"], ["level"])
    for each in (branch, fork):
        before = each.digest().digest
        each.write_frame(table.loc[each.name])
        assert each.digest().digest == before


def test_integers_among_doubles_survive_a_join(branch: Branch) -> None:
    branch.run(lambda tx: tx.set("b", {"flow": 2.5}))
    read = branch.run(lambda tx: tx.entities_frame(ids=["a", "b"]))
    branch.write_frame(read.join(pd.DataFrame({"peak": [3.5, 4.5]}, index=["a", "b"])))
    assert type(props(branch)["flow"]) is int


@pytest.mark.parametrize(
    "combine",
    [
        lambda read, new: new.join(read),
        lambda read, new: pd.concat([read, new], axis=1),
        lambda read, new: read.reset_index().merge(new.reset_index()).set_index("id"),
        lambda read, new: read.join(new).loc[["a"]],
    ],
)
def test_so_do_they_in_any_frame_that_has_lost_its_note(branch: Branch, combine: Any) -> None:
    new = pd.DataFrame({"peak": [3.0, 4.5, 0.0]}, pd.Index(["a", "b", "root"], name="id"))
    with branch.transaction() as tx:
        tx.set("a", {"width": 7})
        tx.set("b", {"flow": 2.0, "width": 0.5})
        tx.set("root", {"flow": 0, "width": -0.0})
        tx.set_frame(combine(tx.entities_frame(), new))
    branch.write_frame(combine(branch.run(lambda tx: tx.entities_frame(props=["flow"])), new))
    kept = [(props(branch, id)["flow"], props(branch, id)["width"]) for id in new.index]
    assert repr(kept) == "[(1, 7), (2.0, 0.5), (0, -0.0)]"
    assert repr(props(branch)["peak"]) == "3.0"


def test_integers_can_be_made_doubles_on_purpose(branch: Branch) -> None:
    branch.run(lambda tx: tx.set("b", {"flow": 2}))
    branch.write_frame(branch.run(lambda tx: tx.entities_frame(ids=["a"])).astype(float))
    branch.write_frame(pd.DataFrame({"flow": [2.0]}, ["b"], dtype=object))
    assert stored(branch, IDS) == "[[('flow', 1.0)], [('flow', 2.0)]]"
