# Reservations and usage in the bucket

Sales are scheduled and tenants are billed, but the scheduler had no durable state: a failover reset each tenant's slot time.

**Usage.** Each scheduler process keeps one object for each hour with its own totals, and replaces it by a conditional write every 10 s
while it changes. A reader sums the hour's objects. That costs at most 8,640 PUTs a day for the region.

| Option | Why not |
|---|---|
| One shared object for each hour, to which schedulers add | After a write with an unknown outcome that another scheduler has replaced, the sender cannot tell whether its part is counted |
| An immutable object for each interval | A month's report reads 260,000 objects instead of about 720 |
| Executors store their own usage | 500 writers instead of one, and they are the processes that get killed |

Neither alternative was built. Slot time is the scheduler's measure for fair shares, so a bill agrees with them. A tick counts for 1 s at
most, because a successor counts the same jobs while a scheduler is paused. Bytes come from the executor: a job's descriptor has only
an estimate, and a resumed attempt reads a part of it.

**Reservations** are one object that any scheduler changes by compare-and-swap, and that the active one reads every 2 s. They have names,
so that a repeated call adds none. The largest applies instead of the sum, since each states a minimum of the whole pool.
