"""Writes Parquet files that FileStagerTest must read exactly or refuse, into the given directory."""

import os
import sys
from pathlib import Path

import duckdb
import pyarrow
from pyarrow import parquet

os.chdir(sys.argv[1])


def write_row(name, **columns):
    parquet.write_table(pyarrow.table({"order_id": [1], **columns}), f"{name}.parquet")


write_row("latin-1", note=pyarrow.array(["Müller".encode("latin-1")]).view(pyarrow.string()))
write_row("large-integer", rate=[2**53 + 1])
write_row("nanoseconds", seen_at=pyarrow.array([1769953500123456789], pyarrow.timestamp("ns")))
write_row("nan", quantity=[float("nan")], amount=pyarrow.array([float("nan")], pyarrow.float32()), rate=[float("nan")])
duckdb.sql("COPY (SELECT 1 AS order_id, INTERVAL 3 DAY AS note) TO 'interval.parquet'")
duckdb.sql("COPY (SELECT 1 AS order_id, TIMESTAMP 'infinity' AS seen_at) TO 'infinite-time.parquet'")
duckdb.sql("COPY (SELECT 1 AS order_id, TIMESTAMPTZ '-infinity' AS seen_at) TO 'negative-infinite-time.parquet'")
duckdb.sql("COPY (SELECT 1 AS order_id, DATE 'infinity' AS note) TO 'infinite-date.parquet'")

row_ids = range(3000)
names = {"customer": [{"order_id": -1}] * len(row_ids), "order_id": row_ids, "is.gift": [True] * len(row_ids)}
parquet.write_table(pyarrow.table(names), "ambiguous-names.parquet", row_group_size=100)

documents = pyarrow.DictionaryArray.from_arrays([0] * 120_000, ["x" * 20_000])
parquet.write_table(pyarrow.table({"order_id": range(120_000), "document": documents}), "long-text.parquet")

path = Path("short-chunk.parquet")
parquet.write_table(pyarrow.table({"order_id": range(3000)}), path, row_group_size=1000, compression="none")
# The Thrift encoding of a column chunk's codec = UNCOMPRESSED and num_values = 1000. The last chunk gets 0 values.
prefix, chunk_fields, suffix = path.read_bytes().rpartition(b"\x15\x00\x16\xd0\x0f")
assert chunk_fields
path.write_bytes(prefix + b"\x15\x00\x16\x80\x00" + suffix)
