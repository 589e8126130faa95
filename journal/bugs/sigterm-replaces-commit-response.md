# A stopping node answered committed writes with 57P01

**Found by:** an independent model tester.

**How it showed:** After SIGTERM, 33 to 267 of 400 PostgreSQL connections got only "connect to another one" for an `INSERT` that was committed. A client that followed it would write twice.

**Cause:** A request thread only queues its response on the event loop. The check for idle connections ran on that loop before it, wrote the error directly and closed the channel.

**Fix:** A closing error takes its turn in the event loop's queue. A connection that is evicted at the limit during a request gets no error, so its outcome counts as unknown.

**Test:** `PostgresShutdownTest`.
