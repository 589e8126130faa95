# The bytes that a sale moves through the store

**Problem.** In `flash-sale-large.json` a row costs about 450 bytes on the one disk, which fails first at multiplier 13. On 48 machines the blob servers' links are the next limit after the log's leader.

## Where the bytes go

A temporary trace in the blob server recorded every request of a sale with half the cores and rate and a sixth of the rows, at 612,000 rows/s. One run, over 40 s, at 810c906e.

| Bytes a row | Written | Read |
|---|---|---|
| Base files | **206** | **384**: 206 by the owners, and the rest by merges |
| Slots | 47 | 0.1 |
| Their copies | 47 | |
| Hedges of both, which were stored and then refused | 0.9 | |
| Delta files | 46 | 46 |
| Manifests, version records, leases, bitmaps and the deduplication index | 1.8 | 0.1 |
| All requests | 349 | 430 |
| The disk, with the Raft log and padding | 359 | 206, and 25 discarded |

The block caches wrote nothing at this size. Of the base files' bytes, 29% came from merges of deltas, 21% from tiers and 50% from whole ranges. The table with UUID keys had 26% of the deltas' bytes and 45% of the base files'.

**Wrong guesses.** Hedges and flushes that rewrite deltas were suspects, and are under 1%. A row is logged in 47 bytes, not 108: that figure belongs to 192 shards.

## Huffman coding of text keys

Keys were stored plain because every write, lookup and install read their pages. The key index has since taken over all three. A UUID now takes 19 bytes in its column instead of 36.

| `bench merge`, `string-key` with 2M rows, two pairs side by side | Before | After |
|---|---|---|
| Input; output, MB | 198; 151 | 163; 124 |
| Million rows a CPU-second | 2.70, 2.60 | 2.25, 2.30 |

**This is a trade-off:** the merge kernel is 14% slower on such keys, and reading a whole file of nothing but UUID keys took 61 to 67 ns a row instead of 45 to 54, and 112 in one of five runs. Random base64 text stays plain, because it would shrink by a quarter for twice that time.

## Small blocks in delta files

A flush copied each logged batch. A write of 600 rows to 192 shards leaves batches of three rows, in which each column's header outweighs its values. Synthetic order lines, the best of 120 passes:

| Rows a batch | Bytes a row: copied | Combined | Zstandard level 1 instead | ns a row: copied | Combined |
|---|---|---|---|---|---|
| 1 | 125 | 61 | 82 | 452 | 1,014 |
| 3 | 96 | 61 | 80 | 182 | 745 |
| 6 | 83 | 61 | 74 | 111 | 517 |
| 12; 50 | 75; 66 | Not combined | 70; 63 | 70; 31 | The same |

The node pays 0.56 µs a row, and the executor saves 1.6: `bench merge` on `deltas` took 0.50M rows a CPU-second with blocks of 3 rows, and 2.61M with 1,500. Not measured on separate machines.
