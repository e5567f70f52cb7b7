"""Writes the fixtures of ParquetTest into the current folder. It needs pandas and pyarrow."""

from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq


def write(name: str, **columns: pa.Array) -> None:
    pq.write_table(pa.table(columns), f"{name}.parquet", store_schema=False)


pd.DataFrame({"km": [1.5, 2.5]}, index=pd.RangeIndex(101, 105, 2, name="id")).to_parquet(
    "range-index.parquet"
)
write("bad-id", id=pa.array([b"a\xef\xbf\xbd", b"a\xff"]).view(pa.string()))
write(
    "bad-list",
    id=pa.array(["a"]),
    names=pa.ListArray.from_arrays([0, 1], pa.array([b"\xfe"]).view(pa.string())),
)
write(
    "decimals",
    id=pa.array([Decimal(2**60), Decimal(7)], pa.decimal128(38, 18)),
    share=pa.array([Decimal(1), Decimal("0.333333333333333333")], pa.decimal128(38, 18)),
    slope=pa.array([-9999.9, 0.5], pa.float32()),
)
write(
    "nested",
    id=pa.array([b"a", b"b"]),
    box=pa.array([{"x": 1.5, "top": {"y": 2}}, None]),
    line=pa.array([[[1, 2], [3]], []]),
    gates=pa.array([[{"no": 1, "name": None}, {"no": 2, "name": "x"}], None]),
    tags=pa.array([[("k", "v")], None], pa.map_(pa.string(), pa.string())),
)
write("null-typed", id=pa.array(["a"]), box=pa.nulls(1))
write("neo4j", **{"uid:ID": pa.array(["a"]), "id": pa.array([1]), "km:double": pa.array([1.5])})
write("targets", id=pa.array(["a", "b", "c"]), toid=pa.array([["b", "c"], ["c"], []]))
pq.write_table(
    pa.table(
        {
            "id": ["a"],
            "box": pa.array(
                [{"n": 1, "wait": 5400}], pa.struct([("n", pa.int64()), ("wait", pa.duration("s"))])
            ),
            "lags": pa.array([[1]], pa.list_(pa.duration("ms"))),
            "exact": pa.array([1], pa.duration("ns")),
            "count": [7],
            "month": pa.array(pd.period_range("2030-01", periods=1, freq="M").array),
        }
    ),
    "durations.parquet",
)

gaps = pa.table({"id": ["a", "b"], "levels": [[1], [2, 3]]})
with pq.ParquetWriter("empty-group.parquet", gaps.schema) as writer:
    for first, count in ((0, 0), (0, 1), (1, 0), (1, 1), (2, 0)):
        writer.write_table(gaps.slice(first, count))
pq.write_table(gaps.slice(0, 0), "no-rows.parquet")
