"""Writes those fixtures of ParquetTest that come from fastparquet, DuckDB and Polars themselves.

They were made with fastparquet 2025.12.0, DuckDB 1.5.1 and Polars 1.44.2.
"""

import glob
import shutil
import tempfile
from datetime import timedelta

import duckdb
import fastparquet
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

pd.options.future.infer_string = False

wait = pd.to_timedelta(["90min"])
day = pd.to_datetime(["2020-01-02"])
fastparquet.write(
    "by-fastparquet.parquet",
    pd.DataFrame(
        {
            "id": ["a"],
            "millis": wait.as_unit("ms"),
            "seconds": wait.as_unit("s"),
            "class": pd.Categorical(wait),
            "since": day.as_unit("s"),
            "wait": pd.to_timedelta(["30h"]),
            "day": day.as_unit("ms"),
        }
    ),
)
duckdb.sql(
    """COPY (SELECT 'a' AS id, 'infinity'::DATE AS until, '-infinity'::TIMESTAMPTZ AS "from",
    '9999-12-31'::DATE AS day) TO 'by-duckdb.parquet'"""
)
pl.DataFrame(
    {"id": ["a"], "wide": pl.Series([5], dtype=pl.Int128), "wait": [timedelta(minutes=90)]}
).write_parquet("by-polars.parquet")

with tempfile.TemporaryDirectory() as folder:
    fastparquet.write(folder, pd.DataFrame({"id": ["a", "b"]}), 1, file_scheme="hive")
    shutil.copy(f"{folder}/_metadata", "summary.parquet")
    for part in (0, 1):
        shutil.copy(f"{folder}/part.{part}.parquet", f"summed-{part}.parquet")
with tempfile.TemporaryDirectory() as folder:
    pd.DataFrame({"id": ["a"], "lead": wait}).to_parquet(folder, partition_cols=["lead"])
    shutil.copy(glob.glob(f"{folder}/*/*")[0], "by-lead.parquet")
pq.write_metadata(pa.schema({"id": pa.string()}), "summary-of-none.parquet")
duckdb.sql(
    "COPY (SELECT 'a' AS id, 'POINT(1 2)'::GEOMETRY AS shape)"
    " TO 'geometry-type.parquet' (GEOPARQUET_VERSION 'V2')"
)
