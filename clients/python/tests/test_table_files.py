"""The command line's CSV and Parquet files, as other programs read them."""

import csv
import io
import os
import pty
import subprocess
import uuid
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
from cluster import LAUNCHER, Cluster

from branchgraph import Branch, Database

parquet: Any = pyarrow.parquet


def query(cluster: Cluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(LAUNCHER), "query", "--config", str(cluster.config), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_parquet_has_the_types_of_arrow(cluster: Cluster, branch: Branch, tmp_path: Path) -> None:
    text = """UNWIND range(1, 3) AS i RETURN i, [1, 2.5, null][i - 1] AS number, i > 1 AS flag,
        [0.5, 'dry', true][i - 1] AS mixed, [[], [1, null], null][i - 1] AS list, {a: i} AS map"""
    written = query(cluster, text, "--format", "parquet", "--out", tmp_path / "rows")
    assert written.returncode == 0, written.stderr
    assert parquet.read_table(tmp_path / "rows").equals(pa.table(branch.query(text)))
    assert os.listdir(tmp_path) == ["rows"]


def test_a_query_across_branches_is_saved(cluster: Cluster, branch: Branch, tmp_path: Path) -> None:
    for flow, fork in enumerate(branch.fork_many([f"{branch.name}-{i}" for i in range(3)])):
        fork.query("MATCH (r:Reach) SET r.flow = $flow", {"flow": flow})
    text = "MATCH (r:Reach) RETURN elementId(r) AS id, avg(r.flow) AS mean, max(r.flwo) AS slip"
    for name in ("mean.csv", "mean.parquet"):
        glob = branch.name + "-*"
        written = query(cluster, text, "--branch", glob, "--across", "--out", tmp_path / name)
        assert duckdb.sql(f"FROM '{tmp_path / name}'").fetchall() == [("a", 1.0, None)]
        assert written.stderr.strip() == (
            "Warning: no entity or link has the prop 'flwo'; check its spelling."
        )


def test_text_in_a_csv_is_no_formula(cluster: Cluster) -> None:
    values = (
        r"['=1+1', '+1', '-x', '@a', ' =a', '\t1', 'a;=b', 'a,\"é\"\n', '', null, -1, -2.5, [-1]]"
    )
    printed = query(cluster, f"UNWIND {values} AS x RETURN x AS `=x`, 0", "--format", "csv").stdout
    assert [row[0] for row in csv.reader(printed.splitlines(keepends=True))] == [
        *["'=x", "'=1+1", "'+1", "'-x", "'@a", "' =a", "'\t1", "a;'=b", 'a,"é"\n'],
        *["", "", "-1", "-2.5", "[-1]"],
    ]
    assert '\n"",0\n,0\n' in printed


def test_no_cell_is_a_formula_whatever_a_spreadsheet_parts_the_csv_at(cluster: Cluster) -> None:
    values = r"""['ok;=1+1;', 'a\t+b', 'a\n@b', 'a\r-b', 'a; \"=b', ['x;=y']]"""
    printed = query(cluster, f"UNWIND {values} AS x RETURN 'g', x, 1", "--format", "csv").stdout
    for delimiter in ",;\t":
        cells = [
            cell for row in csv.reader(io.StringIO(printed), delimiter=delimiter) for cell in row
        ]
        assert [cell for cell in cells if cell.lstrip(' "').startswith(tuple("=+-@"))] == []


def test_no_row_of_a_csv_is_a_blank_line(cluster: Cluster) -> None:
    printed = query(
        cluster, "UNWIND ['a', null, '  ', 'b'] AS x RETURN x", "--format", "csv"
    ).stdout
    assert pd.read_csv(io.StringIO(printed))["x"].fillna("null").tolist() == [
        "a",
        "null",
        "  ",
        "b",
    ]


def test_a_csv_sends_no_control_character_to_a_terminal(cluster: Cluster) -> None:
    text = r"RETURN 'a\u001b[2Jb' AS x"
    screen, terminal = pty.openpty()
    command = [str(LAUNCHER), "query", "--config", str(cluster.config), text, "--format", "csv"]
    subprocess.run(command, stdin=subprocess.DEVNULL, stdout=terminal, check=True)
    os.write(terminal, b"end")
    os.close(terminal)
    shown = b""
    while not shown.endswith(b"end"):
        shown += os.read(screen, 4096)
    os.close(screen)
    assert shown.split() == [b"x", rb"a\u001b[2Jb", b"end"]
    assert "a\x1b[2Jb" in query(cluster, text, "--format", "csv").stdout


def test_a_failure_leaves_the_old_file(cluster: Cluster, tmp_path: Path) -> None:
    for name in ("old.csv", "old.parquet"):
        (tmp_path / name).write_text("old")
        text = "UNWIND range(100000, 0, -1) AS i RETURN 1 / i"
        assert query(cluster, text, "--out", tmp_path / name).returncode != 0
    assert [file.read_text() for file in tmp_path.iterdir()] == ["old", "old"]


def test_an_export_in_parquet_is_read_back(
    cluster: Cluster, db: Database, branch: Branch, tmp_path: Path
) -> None:
    with branch.transaction() as tx:
        tx.create("c", "Reach", {"flow": 2.5, "id": 7, "days": [1, "x"]}, b"\0content", kept=True)
        tx.link("c", "flows_to", "a", {"km": 1.5})
    branch.tag("whole")
    for parts, ending in (([], ".parquet"), (["--part", "1/1", "--at", "whole"], "")):
        out = tmp_path / uuid.uuid4().hex
        cluster.ask(
            "export", "--branch", branch.name, "--format", "parquet", "--out", str(out), *parts
        )
        copy = db.branch("main").fork(out.name)
        files = [f"--{kind}={out / kind}{ending}" for kind in ("entities", "links")]
        cluster.ask("import", "--branch", copy.name, *files, "--no-attach")
        digests = [cluster.ask("digest", "--branch", each.name) for each in (branch, copy)]
        assert digests[0]["digest"] == digests[1]["digest"]
        if not parts:
            flows = (
                f"SELECT id, flow FROM '{out}/entities.parquet' WHERE type = 'Reach' ORDER BY id"
            )
            assert duckdb.sql(flows).fetchall() == [("a", 1.0), ("c", 2.5)]
