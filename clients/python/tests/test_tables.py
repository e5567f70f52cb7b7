"""Results as Arrow tables, scans, aggregates across branches, and frames that create."""

import math
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from cluster import Cluster

from branchgraph import Branch, Database, InvalidArgument, NotFound, _spool
from branchgraph._conversation import Conversation

REACHES = 50
PERCENTILES = "MATCH (r:Reach) RETURN elementId(r) AS id, percentileCont(r.peak, 0.95) AS p95"


@pytest.fixture
def forks(branch: Branch) -> list[Branch]:
    """Fork `i` sets each reach's peak to its number times `i + 1`. The last has never run."""
    ids = [f"r{number}" for number in range(REACHES)]
    branch.run(lambda tx: tx.delete("a", detach=True))
    branch.write_frame(pd.DataFrame({"peak": -1.0, "km": range(REACHES)}, ids), type="Reach")
    made = branch.fork_many([f"{branch.name}-{index}" for index in range(4)])
    for index, fork in enumerate(made[:-1]):
        fork.write_frame(pd.DataFrame({"peak": [n * (index + 1.0) for n in range(REACHES)]}, ids))
    return made


def glob(forks: list[Branch]) -> str:
    return forks[0].name[:-1] + "*"


def column(branch: Branch, values: str) -> Any:
    return pa.table(branch.query(f"UNWIND {values} AS x RETURN x"))["x"]


def test_pyarrow_duckdb_and_polars_read_a_scan(db: Database, forks: list[Branch]) -> None:
    peaks = db.scan(glob(forks), type="Reach", props=["peak"])
    table = pa.table(peaks)
    assert table.schema == pa.schema({"branch": "string", "id": "string", "peak": "double"})
    rows = sorted(db.query(glob(forks), "MATCH (r:Reach) RETURN elementId(r), r.peak"))
    assert len(rows) == 4 * REACHES
    assert sorted(zip(*table.to_pydict().values(), strict=True)) == sorted(peaks) == rows
    assert sorted(pl.DataFrame(peaks).rows()) == rows
    found = duckdb.sql("SELECT id, quantile_cont(peak, 0.95) FROM peaks GROUP BY id").fetchall()
    assert dict(found) == pytest.approx(dict(db.query(glob(forks), PERCENTILES, across=True)))


def test_a_scan_names_its_snapshots(db: Database, forks: list[Branch]) -> None:
    scan = db.scan(glob(forks), type="Reach", props=["peak"])
    stamps = scan.stamps
    assert list(stamps) == [fork.name for fork in forks]
    forks[0].run(lambda tx: tx.set("r1", {"peak": 99.0}))
    past = db.scan(forks[:1], type="Reach", props=["peak"], at=stamps[forks[0].name])
    assert sorted(past) == sorted(row for row in scan if row[0] == forks[0].name)


def test_a_scan_can_leave_out_what_is_inherited(db: Database, forks: list[Branch]) -> None:
    with forks[-1].transaction() as tx:
        tx.set("r1", {"km": 7})
        tx.set("r2", {"peak": None, "other": 1})
        tx.create("new", type="Reach", props={"peak": 2})
        tx.set("b", {"peak": 5.0})
    own = db.scan(glob(forks), type="Reach", props=["peak", "km"], inherited=False)
    last = forks[-1].name
    assert sorted(row for row in own if row[0] == last) == [
        (last, "new", 2, None),
        (last, "r1", None, 7),
    ]
    table = pa.table(own)
    assert table.schema.types[2:] == [pa.float64(), pa.int64()]
    assert table["km"].null_count == len(table) - 1 == 3 * REACHES + 1


def test_a_scan_without_props_has_those_of_any_branch(db: Database, forks: list[Branch]) -> None:
    forks[2].run(lambda tx: tx.set("r3", {"id": "mine", "series": [1.5, 2.5]}))
    table = pa.table(db.scan(glob(forks), type="Reach"))
    assert table.column_names == ["branch", "id", "props.id", "km", "peak", "series"]
    assert table["series"].drop_null().to_pylist() == [[1.5, 2.5]]


def test_an_empty_scan_has_its_columns(db: Database, forks: list[Branch]) -> None:
    scan = db.scan(glob(forks), type="Reech", props=["peak"])
    assert pa.table(scan).schema.types == [pa.string(), pa.string(), pa.float64()]
    assert list(scan) == []
    assert ["'Reech'" in text for text in scan.warnings] == [True]


def test_a_scan_selects_by_labels(db: Database, forks: list[Branch]) -> None:
    forks[1].set_labels(state="done")
    assert list(db.scan(glob(forks), props=[], where={"state": "done"}).stamps) == [forks[1].name]


@pytest.mark.parametrize(
    ("values", "type", "expected"),
    [
        ("[1, null, -9223372036854775807]", "int64", [1, None, -9223372036854775807]),
        ("[true, null, false]", "bool", [True, None, False]),
        ("['é', null, '']", "string", ["é", None, ""]),
        ("[1, 2.5, null]", "double", [1.0, 2.5, None]),
        ("[9007199254740993, 2.5]", "string", ["9007199254740993", "2.5"]),
        ("[0.5, 'dry', true, null]", "string", ["0.5", "dry", "true", None]),
        ("[null]", "null", [None]),
        ("[[1], [], null, [2.5, null]]", "list<item: double>", [[1], [], None, [2.5, None]]),
        ("[[['a']], [[]]]", "list<item: list<item: string>>", [[["a"]], [[]]]),
        ("[[1], 2]", "string", ["[1]", "2"]),
        ("[{a: [1]}]", "string", ['{"a":[1]}']),
    ],
)
def test_a_column_has_the_plainest_exact_type(
    branch: Branch, values: str, type: str, expected: list[Any]
) -> None:
    found = column(branch, values)
    found.validate(full=True)
    assert (str(found.type), found.to_pylist()) == (type, expected)


def test_nan_is_no_null(branch: Branch) -> None:
    nan, null = column(branch, "[0.0 / 0.0, null]").to_pylist()
    assert math.isnan(nan) and null is None


def test_a_type_may_first_show_in_a_late_batch(
    branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_spool, "_MEMORY_BYTES_MAX", 1 << 20)
    text = """UNWIND range(1, 100000) AS i
        RETURN CASE i WHEN 100000 THEN 'last' END AS a,
            CASE i WHEN 100000 THEN 0.5 ELSE i END AS b"""
    result = branch.query(text)
    table = pa.table(result)
    assert table["a"].num_chunks > 2
    assert table["a"].drop_null().to_pylist() == ["last"]
    assert table["b"].to_pylist() == [*range(1, 100000), 0.5]
    assert pa.table(result) == table

    streamed = branch.query(text).arrow(pa.schema({"a": "string", "b": "int64"}))
    assert streamed.read_next_batch()["b"][0].as_py() == 1
    with pytest.raises(InvalidArgument, match="'b' does not fit"):
        streamed.read_all()


def test_aggregates_run_across_branches(db: Database, forks: list[Branch]) -> None:
    def across(text: str) -> list[tuple[Any, ...]]:
        return list(db.query(glob(forks), text, across=True))

    names = [fork.name for fork in forks]
    assert across("MATCH (r:Reach) RETURN count(*), count(DISTINCT r)") == [(200, REACHES)]
    assert across("MATCH (r:Reach) RETURN branch(), max(r.peak)") == list(
        zip(names, [49.0, 98.0, 147.0, -1.0], strict=True)
    )
    assert across("MATCH (r:Reach) WITH branch() AS b, max(r.peak) AS m RETURN max(m)") == [(147,)]
    [(name, reach)] = across(
        "MATCH (r:Reach) WITH r ORDER BY r.peak DESC LIMIT 1 RETURN branch(), r"
    )
    assert (name, reach.id, reach.props) == (names[2], "r49", {"km": 49, "peak": 147.0})
    assert across("RETURN collect(branch())") == [(names,)]
    assert list(forks[0].query("RETURN branch()")) == [(names[0],)]
    result = db.query(glob(forks), PERCENTILES, across=True)
    assert (result.columns, list(result.stamps), result.stamp) == (["id", "p95"], names, None)


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("MATCH (r:Reach) WITH r, avg(r.peak) AS m RETURN r.km", "only its elementId"),
        ("MATCH (r:Reach) WITH DISTINCT r MATCH (r)-->(s) RETURN s", "CALL"),
        ("MATCH (r:Reach) WITH count(*) AS n RETURN branch()", "group by it"),
        ("MATCH (r:Reach) SET r.peak = 0", "may only read"),
    ],
)
def test_what_has_no_meaning_across_branches_is_refused(
    db: Database, forks: list[Branch], text: str, complaint: str
) -> None:
    with pytest.raises(InvalidArgument, match=complaint):
        list(db.query(glob(forks), text, across=True))


@pytest.mark.parametrize("victim", [0, -1])
@pytest.mark.parametrize("rebases", [False, True])
@pytest.mark.parametrize(
    "begin",
    [
        lambda db, forks: db.scan(forks, type="Reach", props=["peak"]),
        lambda db, forks: db.query(forks, "UNWIND range(1, 50000) AS i RETURN i", across=True),
    ],
)
def test_a_branch_that_goes_meanwhile_is_an_error(
    db: Database, forks: list[Branch], begin: Callable[..., Any], rebases: bool, victim: int
) -> None:
    result = begin(db, forks)
    if rebases:
        forks[victim].rebase()
    else:
        db.delete_branch(forks[victim].name)
    for _ in range(2):
        with pytest.raises(NotFound):
            pa.table(result)


def test_an_old_node_does_not_answer_for_one_branch_alone(
    db: Database, forks: list[Branch], monkeypatch: pytest.MonkeyPatch
) -> None:
    read = Conversation.read

    def as_an_old_node(conversation: Conversation, request: Any, timeout: Any = None) -> Any:
        known = type(request).FromString(request.SerializeToString())
        for field in ("columnar", "across", "scan", "warnings_of"):
            known.query.ClearField(field)
        return read(conversation, known, timeout)

    monkeypatch.setattr(Conversation, "read", as_an_old_node)
    assert list(forks[0].query("RETURN 1, [2]")) == [(1, [2])]
    calls: list[Callable[[], Any]] = [
        lambda: db.query(forks, PERCENTILES, across=True),
        lambda: db.scan(forks),
        lambda: forks[0].query("RETURN 1").warnings,
        lambda: forks[0].query("RETURN 1").arrow(),
    ]
    for call in calls:
        with pytest.raises(InvalidArgument, match=r"0\.6\.0"):
            call()


def test_warnings_name_what_the_branch_nowhere_has(db: Database, branch: Branch) -> None:
    def named(result: Any) -> list[str]:
        return [text.split("'")[1] for text in result.warnings]

    text = "MATCH (r:reach)-[l:flow_to]->(:Lake {nmae: 1}) WHERE r.flow > 0 RETURN r.flwo, l.kn"
    assert sorted(named(branch.query(text))) == ["flow_to", "flwo", "kn", "nmae", "reach"]
    assert named(branch.query("MATCH (r:Reach)-[:flows_to]->(:Lake) RETURN r.flow, r.`~id`")) == []
    assert named(branch.query("UNWIND [{a: 1}] AS m RETURN m.a, m.b, date().year")) == []
    assert named(branch.query("MERGE (d:Dam {h: 1}) SET d.w = 2 RETURN d.w, d.x")) == ["x"]
    other = branch.fork(uuid.uuid4().hex)
    with other.transaction() as tx:
        tx.set("a", {"fresh": 1})
        assert named(tx.query("MATCH (r) RETURN r.fresh, r.stale")) == ["stale"]
    both = db.query([branch, other], "MATCH (r) WITH r AS s RETURN s.fresh, s.stale")
    assert named(both) == ["stale"]


def test_a_frame_creates_only_the_entities_that_are_missing(branch: Branch) -> None:
    frame = pd.DataFrame({"flow": [2, 3], "name": ["Lake", None]}, ["b", "c"])
    with pytest.raises(NotFound):
        branch.write_frame(frame)
    branch.write_frame(frame, type="Reach")
    found = branch.run(lambda tx: tx.get_many(["b", "c"]))
    assert [(each.type, each.kept, each.props) for each in found if each] == [
        ("Lake", False, {"flow": 2, "name": "Lake"}),
        ("Reach", True, {"flow": 3}),
    ]


def test_links_are_written_as_they_were_read(branch: Branch) -> None:
    copy = branch.fork(uuid.uuid4().hex)
    with branch.transaction() as tx:
        tx.link("b", "feeds", "a", {"km": 2, "type": "canal", "days": [1, 2]}, key="1")
        tx.link("b", "feeds", "a", {"share": 0.5}, key="2")
    copy.write_links(branch.run(lambda tx: tx.links_frame()))
    assert copy.run(lambda tx: list(tx.links_from("b"))) == branch.run(
        lambda tx: list(tx.links_from("b"))
    )

    copy.write_links(pd.DataFrame({"source": "a", "type": "near", "target": ["b"] * 5000}))
    assert list(copy.query("MATCH ()-[l:near]->() RETURN count(l)")) == [(5000,)]
    with pytest.raises(InvalidArgument, match="source, type and target"):
        copy.write_links(pd.DataFrame({"source": ["a"], "target": ["b"]}))
    with pytest.raises(NotFound):
        copy.write_links(pd.DataFrame({"source": ["a"], "type": "near", "target": "nowhere"}))


@pytest.mark.parametrize("type", ["Canal", "Reach"])
@pytest.mark.parametrize("made_again", [False, True])
def test_own_values_after_a_change_of_type(
    db: Database, branch: Branch, made_again: bool, type: str
) -> None:
    branch.run(lambda tx: tx.create("c", "Reach", dict.fromkeys("pqrst", 1)))
    branch.run(lambda tx: tx.set("c", {"r": 2, "s": 2}))
    fork = branch.fork(branch.name + "-fork")
    with fork.transaction() as tx:
        if made_again:
            tx.delete("c")
            tx.create("c", type, {"p": 1, "q": 3, "r": 1, "s": 2})
        else:
            tx.put("c", "Lake")
            tx.put("c", type)
        tx.set("c", {"t": 1})
    own = [row[1:] for row in db.scan([fork], props=list("pqrst"), inherited=False)]
    assert own == [("c", 1, 3, 1, 2, 1) if made_again else ("c", None, None, None, None, 1)]


def test_own_values_after_a_restore(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path
) -> None:
    def own(database: Database) -> list[tuple[Any, ...]]:
        return [row[1:] for row in database.scan([fork.name], props=["p", "q"], inherited=False)]

    branch.run(lambda tx: tx.set("a", {"p": 1, "q": 1}))
    fork = branch.fork(branch.name + "-fork")
    fork.run(lambda tx: tx.set("a", {"p": 1, "q": 2}))
    # With one stamp to copy, only a sample of the entities would be compared with the parent's.
    fork.tag("first")
    fork.run(lambda tx: tx.set("b", {"later": 1}))
    assert own(db) == [("a", 1, 2)]
    backup = str(tmp_path / "backup")
    cluster.ask("backup", "--out", backup, "--branch", "main", "--branch", branch.name + "*")
    with Cluster(tmp_path / "restored", size=1) as other, other.connect() as restored:
        other.ask("restore", backup)
        assert restored.branch(fork.name).digest().digest == fork.digest().digest
        assert own(restored) == [("a", 1, 2)]
