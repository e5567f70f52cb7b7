"""Writes the fixtures of ParquetTest into the current folder. It needs pandas and pyarrow."""

import base64
import json
from datetime import date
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


# The rest imitate other writers: plain columns, with the true types in the file's metadata.
def annotate(name: str, key: str, types: object, **columns: pa.Array) -> None:
    table = pa.table({"id": ["a"], **columns})
    with pq.ParquetWriter(f"{name}.parquet", table.schema, store_schema=False) as out:
        out.write_table(table)
        out.add_key_value_metadata({key: types if isinstance(types, str) else json.dumps(types)})


def record(kind: str, **types: object) -> dict[str, object]:
    return {"type": kind, "fields": [{"name": name, "type": each} for name, each in types.items()]}


def arrow(*fields: pa.Field) -> str:
    return base64.b64encode(pa.schema(fields).serialize().to_pybytes()).decode()


def extension(name: str, kind: str, storage: pa.DataType) -> pa.Field:
    return pa.field(name, storage, metadata={"ARROW:extension:name": kind})


annotate(
    "spark",
    "org.apache.spark.sql.parquet.row.metadata",
    record(
        "struct",
        id="string",
        dropped="interval day",
        count="long",
        wait="interval minute",
        age="interval year to month",
        box=record("struct", n="long", lags={"type": "array", "elementType": "interval second"}),
        odd="variant",
    ),
    count=pa.array([7]),
    wait=pa.array([5_400_000_000]),
    age=pa.array([14], pa.int32()),
    box=pa.array([{"n": 1, "lags": [-1000]}]),
    odd=pa.array([{"value": b"\x0c\x01", "metadata": b"\x01\x00\x00"}]),
)
annotate(
    "spark-2",
    "org.apache.spark.sql.parquet.row.metadata",
    record("struct", id="string", built="date", flood="date"),
    built=pa.array([date(1850, 1, 1)]),
    flood=pa.array([date(1342, 7, 30)]),
)
annotate(
    "fastparquet",
    "pandas",
    {
        "columns": [
            {"field_name": "wait", "numpy_type": "timedelta64[ns]"},
            {"field_name": "early", "numpy_type": "timedelta64[us]"},
            {"field_name": "noon", "numpy_type": "object"},
            {"field_name": "odd", "numpy_type": "period[M]"},
        ]
    },
    wait=pa.array([30 * 3_600_000_000]).view(pa.time64("us")),
    early=pa.array([-1_000_000]).view(pa.time64("us")),
    noon=pa.array([12 * 3_600_000_000]).view(pa.time64("us")),
    odd=pa.array([720]),
)
annotate(
    "avro",
    "parquet.avro.schema",
    record(
        "record",
        id="string",
        count=["null", "long"],
        odd=["null", {"type": "long", "logicalType": "local-timestamp-millis"}],
    ),
    count=pa.array([7]),
    odd=pa.array([1_900_000_000_000]),
)
annotate(
    "arrow",
    "ARROW:schema",
    arrow(
        pa.field("dropped", pa.duration("s")),
        pa.field("count", pa.int64()),
        extension("dry", "arrow.bool8", pa.int8()),
        extension("note", "lab.remark", pa.string()),
        extension("odd", "lab.fixed_point", pa.int64()),
        pa.field("seen", pa.timestamp("s")),
    ),
    count=pa.array([7]),
    dry=pa.array([1], pa.int8()),
    note=pa.array(["x"]),
    odd=pa.array([350]),
    seen=pa.array([1_900_000_000]),
)


def write_decimal(name: str, stored: bytes, writer: bytes) -> None:
    """Has bytes in a binary DECIMAL(10,2), which pyarrow does not write, by editing the footer."""
    table = pa.table({"id": ["a"], "km": [stored]})
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, store_schema=False, write_statistics=False)
    whole = sink.getvalue().to_pybytes()
    start = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
    # In Thrift's compact form, the fields converted_type, scale and precision follow the name.
    footer = whole[start:-8].replace(b"\x02km\x00", b"\x02km\x25\x0a\x15\x04\x15\x14\x00", 1)
    footer = footer.replace(b"parquet-cpp", writer)
    with open(f"{name}.parquet", "wb") as out:
        out.write(whole[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")


write_decimal("decimal-cockroach", b"3.50", b"cockroachdb")
write_decimal("decimal-spelled", b"12.25", b"parquet-cpp")
write_decimal("decimal-binary", b"12", b"parquet-cpp")

for name, group_rows in ("geometries", 30_000), ("geometries-in-groups", 500):
    pq.write_table(
        pa.table({"geometry": [bytes(12_000)] * 30_000, "id": ["a"] * 30_000}),
        f"{name}.parquet",
        row_group_size=group_rows,
        compression="zstd",
        use_dictionary=False,
        write_batch_size=64,
        write_statistics=False,
    )
pq.write_table(
    pa.table({"geometry": [bytes(12_000)] * 30_000, "id": ["a"] * 30_000}),
    "repeated-geometry.parquet",
    compression="zstd",
    write_statistics=False,
)
pq.write_table(
    pa.table({"geometry": [b""] * 1000 + [bytes(12_000)] * 29_000, "id": ["a"] * 30_000}),
    "late-geometry.parquet",
    compression="zstd",
    write_statistics=False,
)
pq.write_table(
    pa.table({"id": ["a", "b"], "levels": [[1.5, None], None]}),
    "gzip-second-version.parquet",
    compression="gzip",
    data_page_version="2.0",
    write_page_checksum=True,
)
write("dotted", **{"skip": pa.array([1]), "id": pa.array(["a"]), "flow.max": pa.array([2])})
