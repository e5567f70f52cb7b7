"""What the product writes as a table comes back as it was, or as it has been edited."""

import random
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet
import pytest
from cluster import Cluster

from branchgraph import Branch, Database, InvalidArgument

parquet: Any = pyarrow.parquet

POOLS: dict[str, list[Any]] = {
    "order": [1, 2, 2**60 + 1],
    "flow": [0, 4, 2.5, 3.0, -9999],
    "code": ["007", "", "weir", 7],
    "mixed": [1, 2, 3, "dry", True],
    "days": [[], [1, 2.5], [0.5]],
    "open": [True, False],
    "km:int": [1.5],
    "props.key": [1, 0.5],
    "key": ["k", 2],
}


def fill(branch: Branch, seed: int) -> None:
    draw = random.Random(seed)

    def props() -> dict[str, Any]:
        return {name: draw.choice(pool) for name, pool in POOLS.items() if draw.random() < 0.6}

    with branch.transaction() as tx:
        for number in range(40):
            tx.create(f"r{number}", "Reach", props(), draw.choice([b"", b"\xff"]), kept=True)
            tx.link(f"r{number}", "feeds", "a", props(), key=draw.choice(["0", "k"]))


def export(cluster: Cluster, branch: Branch, out: Path, *options: str) -> None:
    cluster.ask(
        "export", "--branch", branch.name, "--format", "parquet", "--out", str(out), *options
    )


def by_pandas(file: Path) -> None:
    pd.read_parquet(file).sort_values("type").dropna(axis=1, how="all").to_parquet(file, index=True)


def by_polars(file: Path) -> None:
    pl.read_parquet(file.read_bytes()).reverse().write_parquet(file)


def by_duckdb(file: Path) -> None:
    with duckdb.connect() as db:
        db.sql(f"CREATE TABLE t AS FROM '{file}'; COPY (FROM t ORDER BY type) TO '{file}'")


@pytest.mark.parametrize("rewrite", [by_pandas, by_polars, by_duckdb])
def test_an_export_that_was_sorted_changes_nothing(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, rewrite: Callable[..., None]
) -> None:
    fill(branch, len(rewrite.__name__) + ord(rewrite.__name__[4]))
    export(cluster, branch, tmp_path)
    for kind in ("entities", "links"):
        rewrite(tmp_path / f"{kind}.parquet")
    files = [f"--{kind}={tmp_path / kind}.parquet" for kind in ("entities", "links")]
    digest = branch.digest().digest
    for target in (db.branch("main").fork(uuid.uuid4().hex), branch):
        cluster.ask("import", "--branch", target.name, *files, "--no-attach")
        assert target.digest().digest == digest


@pytest.mark.parametrize("lacking", [[], ["~cells"]], ids=["present", "release-0.6.0"])
def test_the_cells_of_an_export_decide(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, lacking: list[str]
) -> None:
    with branch.transaction() as tx:
        for id, flow in {"x": 2.5, "y": -9999, "z": 4}.items():
            tx.create(id, "Gauge", {"flow": flow, "km": flow, "draft": flow}, kept=True)
    export(cluster, branch, tmp_path)
    frame = pd.read_parquet(tmp_path / "entities.parquet").query("type == 'Gauge'")
    frame = frame.assign(flow=frame["flow"].where(frame["flow"] > 0), draft=None)
    # Only `~cells` tells a column that is gone from a prop that never had one.
    km = "km" if lacking else "length"
    frame = frame.drop(columns=lacking).rename(columns={"km": km})
    frame.to_parquet(tmp_path / "edited.parquet", index=False)

    def imported(target: Branch, *options: str) -> list[dict[str, Any]]:
        edited = str(tmp_path / "edited.parquet")
        cluster.ask("import", "--branch", target.name, "--entities", edited, *options)
        return [dict(each.props) for each in target.run(lambda tx: tx.get_many(["y", "z"])) if each]

    fresh = imported(db.branch("main").fork(uuid.uuid4().hex))
    assert fresh == [{km: -9999}, {"flow": 4, km: 4}]
    assert type(fresh[1]["flow"]) is int
    replaced = [set(each) for each in imported(branch, "--replace")]
    assert replaced == [{"km", km}, {"flow", "km", km}]


def test_all_parts_of_an_export_share_a_schema(
    cluster: Cluster, branch: Branch, tmp_path: Path
) -> None:
    with branch.transaction() as tx:
        for number in range(300):
            tx.create(f"r{number}", "Dry", {"q": 0.5 if number < 2 else 0}, kept=True)
        tx.set("r7", {"rare": "x"})
    branch.tag("whole")
    for part in (1, 2):
        export(cluster, branch, tmp_path / str(part), "--at", "whole", "--part", f"{part}/2")
    for kind in ("entities", "links"):
        assert len({parquet.read_schema(each) for each in tmp_path.glob(f"*/{kind}/*/*")}) == 1
    sums = f"SELECT sum(q), count(rare) FROM '{tmp_path}/*/entities/*/*.parquet'"
    assert duckdb.sql(sums).fetchall() == [(1.0, 1)]


@pytest.mark.parametrize("notes", [True, False])
@pytest.mark.parametrize("sources_read_singly", [0, 1000])
def test_a_frame_of_links_written_back_changes_nothing(
    branch: Branch, monkeypatch: pytest.MonkeyPatch, notes: bool, sources_read_singly: int
) -> None:
    monkeypatch.setattr("branchgraph._branch._SOURCES_READ_SINGLY", sources_read_singly)
    fill(branch, sources_read_singly)
    with branch.transaction() as tx:
        tx.link("a", "feeds", "b", {"props.source": 1})
    digest = branch.digest().digest
    frame = branch.run(lambda tx: tx.links_frame("feeds")).sort_values("source")
    assert frame["flow"].dtype == float
    if not notes:
        frame.attrs.clear()
    branch.write_links(frame)
    assert branch.digest().digest == digest


@pytest.mark.parametrize(
    ("values", "type", "expected"),
    [
        ([2**53 + 1, 0.5], pa.float64(), None),
        ([1e300], pa.float32(), None),
        ([1e-300], pa.float32(), None),
        ([70000.0], pa.float16(), None),
        ([2049], pa.float16(), None),
        ([5], pa.bool_(), None),
        ([0.5], pa.bool_(), None),
        ([[1, 1e300]], pa.list_(pa.float32()), None),
        ([[1], 2], pa.int64(), None),
        ([b"\xff", "t", None], pa.binary(), [b"\xff", b"t", None]),
        ([2**60, 2.0, None], pa.int64(), [2**60, 2, None]),
        ([1, 0.5, float("inf")], pa.float32(), [1.0, 0.5, float("inf")]),
        ([1, 0.0, True], pa.bool_(), [True, False, True]),
        ([[1, 0.5], None, []], pa.large_list(pa.float32()), [[1.0, 0.5], None, []]),
        (["a", 1], pa.dictionary(pa.int8(), pa.string()), ["a", "1"]),
        ([None], pa.int8(), [None]),
    ],
)
def test_a_schema_keeps_each_value_or_refuses(
    branch: Branch, values: list[Any], type: Any, expected: list[Any] | None
) -> None:
    reader = branch.query("UNWIND $v AS x RETURN x", {"v": values}).arrow(pa.schema([("x", type)]))
    if expected is None:
        with pytest.raises(InvalidArgument, match="'x' does not fit"):
            reader.read_all()
    else:
        assert reader.read_all()["x"].to_pylist() == expected


def test_a_query_may_have_a_column_branch(db: Database, branch: Branch) -> None:
    frame = pl.DataFrame(db.query([branch], "RETURN 'north' AS branch"))
    assert frame.to_dicts() == [{"branch": branch.name, "branch_1": "north"}]


_ONLY_DIFFERENCES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an import with links writes only what differs"
)


@pytest.mark.parametrize(
    "writer", ["set", "put", "import", pytest.param("import with links", marks=_ONLY_DIFFERENCES)]
)
def test_a_result_that_equals_the_inherited_value_is_the_forks_own(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path, writer: str
) -> None:
    branch.write_frame(pd.DataFrame({"peak": 0.0, "km": 1}, ["river", "wadi"]), type="Reach")
    fork = branch.fork(uuid.uuid4().hex)
    peaks = {"river": 2.5, "wadi": 0.0}
    if writer.startswith("import"):
        pd.Series(peaks, name="peak").to_csv(tmp_path / "peaks.csv", index_label="id")
        command = ["import", "--branch", fork.name, f"--entities={tmp_path}/peaks.csv"]
        if writer != "import":
            (tmp_path / "links.csv").write_text("source,target\nwadi,river\n")
            command.append(f"--links={tmp_path}/links.csv")
        cluster.ask(*command, "--no-attach")
        commits = len(list(fork.log()))
        cluster.ask(*command, "--no-attach")
        assert len(list(fork.log())) == commits
    else:
        with fork.transaction() as tx:
            for id, peak in peaks.items():
                getattr(tx, writer)(id, props={"peak": peak})

    for _ in range(2):
        own = db.scan(fork.name, props=["peak", "km"], inherited=False)
        assert sorted(row[1:] for row in own) == [(id, peak, None) for id, peak in peaks.items()]
        branch.query("MATCH (r) WHERE elementId(r) = 'wadi' SET r.km = r.km + 1")
        db.branch(fork.name).rebase()
