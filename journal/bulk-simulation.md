# Seeds with frequent bulk commits

## Problem

Only one seed in 18 had bulk commits, and 3 of 400 flushed an [overlap](bulk-overlap.md). A temporary simulation with more of them had failed 7 of 900 seeds, and was not kept.

## Choice

Negative seeds are that simulation, so the other seeds keep their workloads. The rows of an overlap are now checked at its swap, against the model of the records
below the manifest's position plus the commit record. That restores the check that had been deferred to the overlap's flush, which stays too.

## Failures

| Seeds | Failure | Cause |
|---|---|---|
| 1 of 1,500 | A duplicated key | [An unsorted base file](bugs/repeated-bulk-rows-are-unsorted.md) |
| 5 of 1,200 | A deleted file was open or read | [Two reads without a pin](bugs/prepared-install-outputs-are-deleted.md) |
| 85 of 1,500 | No progress within two minutes | See below |

The earlier seven seeds cannot be replayed. Their kinds match these, but for a leaked staged file, which did not recur.

## The seeds without progress

The first guess was a livelock of bulk commits, because each such seed had dozens of conflicts and hundreds of sort jobs. The single queue of writes did not lower the rate: 6 of 93.
A trace of each attempt then showed the simulated client as a cause. It gave up after 2 s, ignored the later success, and started another attempt without cancelling the
earlier one. A bulk commit takes over a second, so attempts arrived faster than they ended. In seed -1415, 104 attempts of two requests were running, and both had long been committed.

In negative seeds, the client now accepts a slow attempt's result, runs at most two attempts of a request, and cancels them once it is acknowledged.
The other seeds keep the earlier client, because it triggered [another bug](bugs/repeated-attempts-delay-each-other.md). The limit of two minutes is unchanged.
