"""Writes the rows that FileStagerTest expects as Parquet files from pyarrow and DuckDB, into the given directory."""

import os
import sys
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pyarrow
from pyarrow import parquet

os.chdir(sys.argv[1])
orders = pyarrow.table(
    {
        "order_id": [1, 2, 3],
        "day": [date(2026, 2, 1), date(2026, 11, 25), None],
        "note": ["café", "", None],
        "amount": pyarrow.array([Decimal("1234.5"), Decimal("-0.99"), None], pyarrow.decimal128(30, 4)),
        "rate": [0.125, 1.234, None],
        "is_gift": [True, False, None],
        "seen_at": [datetime(2026, 2, 1, 13, 45, tzinfo=UTC), datetime(2026, 11, 25, 0, 0, 0, 1, tzinfo=UTC), None],
        "quantity": pyarrow.array([1000, -7, None], pyarrow.int16()),
    }
)
for compression in ["none", "snappy", "gzip", "zstd", "lz4"]:
    parquet.write_table(orders, f"clean-{compression}.parquet", compression=compression)
parquet.write_table(orders, "clean-int96.parquet", use_deprecated_int96_timestamps=True)
parquet.write_table(orders, "clean-pages-v2.parquet", data_page_version="2.0", row_group_size=1, use_dictionary=False)
local_nanoseconds = orders["seen_at"].cast(pyarrow.timestamp("ns"))
parquet.write_table(orders.set_column(6, "Seen At", local_nanoseconds), "clean-nanoseconds.parquet")
parquet.write_table(orders.append_column("__index_level_0__", [[0, 2, 5]]), "clean-pandas-index.parquet")
duckdb.sql("COPY orders TO 'clean-duckdb.parquet'")
duckdb.sql("COPY orders TO 'clean-duckdb-v2.parquet' (PARQUET_VERSION v2)")

parquet.write_table(orders.add_column(0, "tags", [[{"a": 1, "b": [2]}, None, None]]), "nested.parquet")
parquet.write_table(pyarrow.table({"order_id": pyarrow.array([4_000_000_000], pyarrow.uint32())}), "unsigned.parquet")
parquet.write_table(pyarrow.table({"order_id": pyarrow.array([2**64 - 1], pyarrow.uint64())}), "overflow.parquet")
for float_type in [pyarrow.float32(), pyarrow.float64()]:
    numbers = {"order_id": pyarrow.array([2.0**60, 1], float_type), "amount": pyarrow.array([2.0**33, 0.1], float_type)}
    parquet.write_table(pyarrow.table(numbers), f"large-{float_type}.parquet")
fractions = pyarrow.array([1234567.25, 0.1, 12345.67], pyarrow.float32())
parquet.write_table(pyarrow.table({"k": fractions, "v": fractions}), "float-fractions.parquet")
