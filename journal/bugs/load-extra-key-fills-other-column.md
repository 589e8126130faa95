# The JSON key `_version` filled the column `version`

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** With `--ignore-extra-columns`, `_version` was stored although other rows had the key `version`. `_id` beside `id`, or `discount %` beside `discount`, was refused.

**Cause:** Each name was matched by itself, ignoring punctuation.

**Fix:** In a header, an exact name makes every other match of its column an extra column. In JSON, a key whose leading or trailing punctuation differs from its column's is extra if any row has a key without that difference. `orderId` and `order_id` in different rows still match one column.

**Cost:** A JSON file with such a key is parsed once more.

**Test:** `FileStagerTest.treatsSimilarNameAsExtraColumnIfFileHasExactName` and `matchesJsonKeysOfDifferentSpellings`.
