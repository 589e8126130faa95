# Retries of store requests

## Problem

Two loops were stacked. The S3 client repeated a request for 10 s on a blocked thread, and the state machines repeated that
forever, each hedge with a loop of its own. Neither could tell the other what it had seen. So an upload to a single endpoint
had no deadline, throttling multiplied the requests, and a denied or full store looked like a slow one.

## Options

| Option | Verdict |
|---|---|
| The SDK's retry strategy | It stays on one server, does not hedge, and cannot run in the simulation |
| Only the state machines' loop | Queries and merges have no event loop, and must give up |
| One engine, `StoreRetries`, over a client that sends once. It runs with a timeout for queries and merges, and without one on a state machine's loop | Chosen |

- **Deadlines follow progress.** A deadline by size must allow for the slowest link: 32 MiB at 1 MB/s is over 30 s. An attempt
  gets 4 s for each 256 KiB instead.
- **Uploads are not hedged.** An executor reuses a file's buffer after the first success, and a late hedge would then send
  other bytes with a matching checksum.
- **A running node outlasts a 403.** Exiting would turn a short mistake in a policy into a restart of the region. At start,
  where the cause is nearly always the configuration, it exits.
- **Backoff alone cannot save leases.** At 97% throttling no backoff renews a lease in time. But the observer is throttled too,
  so it does not count that time as the holder's silence. The excuse ends after a minute, because the holder may be dead.
- **A missing CRC32C is computed.** An optional checksum would have weakened the check of merge outputs too. Reading the
  object costs only after a restore.
- **A full blob server has two reserves.** With one, small log slots would use up the space of lease renewals.

## Results

Three storage nodes on a loopback mock of S3, one run each, against `d327972`:

| Fault | Before | After |
|---|---|---|
| One flush's upload stalls | Not repeated in 25 s | Repeated after 4.0 s |
| Every flush stalls | `/health` 200 | 503, with the key and the cause |
| One manifest read stalls in a takeover | A query waits 15.6 s | 2.3 s; hedged after 60 ms |
| 97% of PUTs get `SlowDown` for 40 s; 3 PUTs a second without it | 48 PUTs a second, 4 revocations | 10 a second, none |
| 403 or `NoSuchBucket` at start | Keeps running | Exits with the cause |
| The store ignores conditions | Joins its group | Exits with the cause |
| No object has a CRC32C | `table verify` fails | Passes |
| The store's certificate is in the JDK's trust store, with another `--tls-ca` | Never joins | Joins |

Web-identity roles and S3 Express sessions are tested only in one process, against scripted responses.

## Wrong guesses

- We expected the reserve to be enough for `DROP TABLE`. It still timed out, because a drop released the shard, and a release
  waited for a flush that could never fit. A drop now cancels the flush.
- The first version found the single-attempt client through a method of `ObjectStore`. A delegating wrapper forwarded that call
  and was thereby bypassed, which disabled a test's fault injection.
