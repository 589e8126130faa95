# A node claimed another shard's manifest

**Found by** an independent model tester.

**Symptom.** With one shard's manifest stored under another's key, a node opened the first shard twice and once crashed. It also wrote the wrong version into the second shard's version record, which then refused the restored manifest. By reading, a dropped shard's manifest made the leader forget the live shard and trim its unflushed rows.

**Cause.** A manifest names its shard, but no reader compared that with the key.

**Fix.** The envelope of format version 5 has the checksum of its key. A dropped manifest of an earlier version is never rewritten, so `StoredManifest` compares the shard too.

**Cost.** None.

**Test.** `LogDamageTest.reportsManifestOfAnotherShard`, for both format versions and for a live and a dropped shard.
