# `DROP TABLE` during a large `COMMIT` gives 42P01

Fixed. Reported as a lead by an independent model tester.

A small transaction whose table is dropped fails with 40001, which clients retry. One above 64 MiB failed with 42P01.

Its coordinator found the dropped manifest while it waited for the pool, and raised `NOT_FOUND` without the reason `STALE_CATALOG`. It now gives that reason, at no cost.

Tests: `BulkWaitTest.reportsDropOfTableAsSerializationFailure` and `BulkAdmissionTest.failsWithStaleCatalogAfterDropOfShard`.
