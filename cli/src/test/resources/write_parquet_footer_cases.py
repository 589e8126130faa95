"""Writes the files of ParquetSourceTest into the given directory."""

import json
import os
import sys
from pathlib import Path

import pyarrow
from pyarrow import parquet

os.chdir(sys.argv[1])
notes = pyarrow.table({"note": ["a", "b", "c"]})


def write_range_index(file_name, table=notes, name="id", start=1, stop=4, step=1):
    index = {"kind": "range", "name": name, "start": start, "stop": stop, "step": step}
    metadata = {"pandas": json.dumps({"index_columns": [index], "attributes": {"mean": float("nan")}})}
    parquet.write_table(table.replace_schema_metadata(metadata), f"{file_name}.parquet", row_group_size=2)


write_range_index("ascending")
write_range_index("descending", name="ID", start=10, stop=-1, step=-5)
write_range_index("maximum", start=2**63 - 3, stop=2**63)
write_range_index("unnamed", name=None)
write_range_index("unknown-name", name="row")
write_range_index("stale-length", stop=9)
write_range_index("zero-step", step=0)
write_range_index("stored-column", table=notes.append_column("Id", [[7, 8, 20]]))
parquet.write_table(notes.replace_schema_metadata({"pandas": "{"}), "invalid-json.parquet")

with parquet.ParquetWriter("empty-row-groups.parquet", notes.schema, use_dictionary=False) as writer:
    for row_index in range(3):
        writer.write_table(notes.slice(0, 0))
        writer.write_table(notes.slice(row_index, 1))
    writer.write_table(notes.slice(0, 0))

# The chunk's two sizes are adjacent Thrift i64 fields: the byte 0x16 and a zigzag varint each.
path = Path("understated-chunk-size.parquet")
parquet.write_table(notes, path, compression="none", use_dictionary=False, write_statistics=False)
size = parquet.read_metadata(path).row_group(0).column(0).total_compressed_size
prefix, suffix = path.read_bytes().split(bytes([0x16, 2 * size, 0x16, 2 * size]))
path.write_bytes(prefix + bytes([0x16, 2 * size, 0x16, 2 * (size - 1)]) + suffix)
