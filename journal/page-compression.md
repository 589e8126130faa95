# Page compression

## Problem

A base file may be at most 1.1 times the size of DuckDB's Snappy output, and the merge should take under 110 ns a row.
In the orders table of `peers/`, the packed columns and the Bloom filter take about 26 bytes a row and the limit is 43.7,
so the 29 bytes of `note` text must shrink to about 0.6. The first merge kernel spent 99 of its 380 ns a row in Zstandard.

## Text

Pages of 110 KB, one core of a shared AMD EPYC VM, best of 8, in ns per uncompressed byte:

| Method | `note` (words): size, compress, decompress | `uuid` (hexadecimal): the same |
|---|---|---|
| Zstandard level 1 | 0.35, 4.44, 1.21 | 0.51, 1.09, 0.48 |
| Level 1 with a 64-slot hash table and matches of 7 bytes or more | 0.51, 3.29, 0.76 | 0.51, 1.08, 0.49 |
| LZ4 | 0.54, 2.81, 0.34 | 1.00, 0.71, 0.13 |
| **Zstandard's Huffman stage alone** | **0.53, 1.04, 0.51** | **0.51, 1.06, 0.49** |

The second row was the first implementation, on the guess that a tiny hash table would find no matches and so skip ahead.
Skewed words match often enough to keep the search running. LZ4 was the initial choice; on short words it is as
large as Huffman coding and twice as slow. A negative level skips the search but also turns Huffman coding off, unless
`ZSTD_c_literalCompressionMode` is set. zstd-jni has no setter for that parameter, so `PageCompressor` calls the C API of
the same library. The frames are ordinary Zstandard.

By itself this took Zstandard from 99 to 32-36 ns a row on `runs`, and the output from 259 to 262 MB.

The cost is size: level 1 would store `note` in two thirds of the bytes. So each column runs a trial every 256 pages and
uses level 1 while that shrinks the page to 55% or less. JSON qualifies (0.18 against 0.58); `note` (0.65) does not.

## Packed integers

The `base` case came to 338 MB against a limit of 339. Its `_seq` column took 24 MB: 92% of the deltas are 1, but one
updated row in a block of 256 widens the whole block to 24 bits. Parquet has no encoding with exceptions. Running the same
trial on packed pages selects level 1 for this column only: 323 MB, for roughly 5 to 12 ns a row.

## Long strings

On `long-string` the merge spent two thirds of its time in level 1 and was no faster than ClickHouse, with files 0.69
times the size. No library setting changes that much (64 KiB frames):

| Method | Size | Compress | Decompress |
|---|---|---|---|
| Level 1 | 0.18 | 1.74 | 0.59 |
| Level -1 | 0.23 | 1.59 | 0.51 |
| Level -7 | 0.32 | 1.30 | 0.49 |
| LZ4 | 0.27 | 1.92 | 0.42 |
| Huffman alone | 0.58 | 1.05 | 0.49 |

Level 1 stayed at first: the fastest alternative saves a third of the time and triples the bytes on every replica. Three
times ClickHouse allows 0.8 ns a byte for everything, less than any of these needs, so only not recompressing can reach it.
The guess that standard Parquet rules this out when inputs interleave was wrong. A page is already a series of frames, so
each long value can be a frame, and a merge can reorder frames without opening them (`ValueFrames`).

| Level 1 on 2 KB documents, best of 30 in one run | Size | Compress | Decompress |
|---|---|---|---|
| Frames of 64 KiB | 0.18 | 2.3 | 0.8 |
| A frame for each value | 0.25 | 5.0 | 2.0 |

This is a trade-off. A value's first merge takes 5.0 instead of 2.3 ns a byte and each later one nothing instead of 3.1,
so it pays from the second merge on. `long-string` merges sorted runs and so shows only the gain. Files grow from 121 to
167 MB (DuckDB's Snappy: 188, ClickHouse: 177). A lookup decompresses 2 KB instead of 64, a scan of the column takes 2.6
times as long, and the column has no statistics. Values that mostly resemble each other would grow far more, so a trial
keeps shared frames when separate ones exceed 1.6 times their size. Other match lengths and level 3 gave the same 0.25,
and level -1 gave 0.32, above the size limit. Commit `f67fbd0` has the other design.

## Random text

On `inventory`, whose text is random base64, Huffman coding took 85 of 260 ns a row to save a quarter of the text: 233
instead of 288 MB (DuckDB's Snappy: 282). Text that no method reduces to 70% is now stored as it is. Nodes then read it
without Zstandard; the price is 24% more bytes in every replica, upload and download of such a table.

## Size of narrow and wide tables

| Table | Cause | Change | MB (DuckDB's Snappy) |
|---|---|---|---|
| `narrow` | The Bloom filter took 15 MB, over twice the key column | No filter if it exceeds the keys and an eighth of the row group | 88.7 to 73.2 (71.9) |
| `wide` | Pages of 1,000 rows padded their last block of 256 deltas, and each had 60 bytes of metadata | Miniblocks of 64 where they save padding, and pages of up to 3 MiB, measured together | 212.9 to 202.8 (186.1) |

Without a filter, a node decodes a page of keys for each absent key that lies inside the file's range. Dropping the filter
wherever it exceeds the key column would also have saved 6 ns a row on three reference cases, but those tables are the ones
whose updates need it. The rest of `wide`'s excess is doubles, which DuckDB splits by byte and compresses by 10%.

## Frames for point lookups

A storage node's profile had 4.3% of its CPU in reading single rows, nearly all of it decompressing one 220 KB text page
for one value. Smaller pages would have slowed every column of a merge. Instead a page is a series of frames of at most
64 KiB, decompressed on first use: one `shipping_address` value went from 168 to 84 µs. The rest is copying and
checksumming the page. The packed lengths have their own stored frame, which keeps their 256 byte values out of the text's
Huffman table.

## Key columns

A node reads key pages for every update, lookup and install, and a merge of `string-key` spent a quarter of its time in
Zstandard, half of it on the `uuid`. Storing keys without Huffman coding is a trade-off: that table grows from 207 to
260 MB (DuckDB's Snappy: 248), and the extra bytes cost I/O. A first trial on an overloaded machine showed no clear gain
(297 against 285 ns a row) and the idea was dropped. Then `string-key` missed its target at 2.5 times ClickHouse. Repeated
alternately on one core, the best runs were 325 and 295 ns with Huffman coding and 260 without, so keys now go without it.
Keys with long common parts, such as URLs, still get level 1. Commit `c0f426d` has the other design.

## Our own Huffman encoder

It was later removed; see [key-index.md](key-index.md#merge-speed).

This was first rejected as a second implementation of a compression format, for an estimated 10 ns a row. It was built once
Zstandard was the largest item of every profile, 31 to 36 of 150 ns. `HuffmanEncoder` writes only the simplest frame that
RFC 8878 has: one block of literals, with directly stored weights. That form limits it to ASCII; other text, and a JVM without
512-bit vectors, go to the library. Decoding stays with the library, and the tests use two independent decoders.

| Encoding `note` in a profile of `runs` | ns an input row |
|---|---|
| The library: counts symbols, builds a code and copies the literals for every frame | About 20 |
| One code for many frames; vectors look up and join four codes, and a scalar loop appends them | 14 |
| Vectors also join pairs of those if no pair in 2 KiB exceeds 56 bits | About 8 |

Paired ratios of the whole process for the first step were 0.92 on `runs`, 0.98 on `base` and 0.98 on `deltas`, and for the second 0.91, 0.96
and 1.03. Sizes grew by at most 0.1%. The guess that the scalar loop would take 3 cycles for four characters was wrong: it took about 6, which
is why the second step exists. Keeping a code is safe because a character without a code, or a frame 3% larger than expected,
makes a new one.

## Matches without Huffman coding

Level -1 compresses `_seq` of `base` as well as level 1 (321.6 against 321.5 MB in all) and builds no Huffman table for a
page of 12 KB. The paired ratio was 0.94, in a series whose identical builds differed by 0.04. It cannot replace level 1 everywhere:
JSON grows from 0.18 to 0.23. So the trial selects it if it is within a tenth.
