# A misplaced log slot lost acknowledged rows without an error

**Found by** an independent model tester (`v4_store/misplaced_slot_loses_rows_silently`).

**Symptom.** The slot of a `DELETE` that matched no row was copied over that of an `INSERT`. After a restart the inserted row was gone, although its slot's copy was intact.

**Cause.** Only a slot's sections named its number, and many slots have none. Catalog parts, index checkpoints and the blocks of runs did not name their keys either, so another valid one lost tables or request ids.

**Fix.** The envelope of format version 5 has the checksum of the key, so a misplaced object is a damaged one, and its copy is read.

**Cost.** 4 bytes for each object.

**Test.** `LogObjectLossTest.losesNothingAfterCrash`, whose `REPLACEMENT` covers each kind of object, and `StoredMessagesTest`.
