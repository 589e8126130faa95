# Local cluster and command start-up

## Problem

Users, tests and benchmarks need ten real JVMs on one machine, possibly with two cores, controlled by commands that exit.

## Decisions

- **No supervisor process.** The data directory holds the ports and one file per process with its id and start time. A supervisor would be an eleventh JVM and one more thing to kill in a fault test. `ProcessHandle.isAlive` is true for a zombie, and a container's init may never reap one, so liveness also reads `/proc`.
- **Fixed ports outside the ephemeral range.** Clients and blob peers keep their addresses across restarts. The first version assumed that the range starts at 32768. On a machine with 16384 to 32767, a scheduler failed to bind because an outgoing connection had its port; the range is now read from the kernel.
- **Ports in rotation, not at random.** A `cluster start` still collided once. A port is unbound for the seconds that its JVM takes to start, and for as long as a fault test keeps the process down, so a concurrent cluster can draw it. With 19 ports per cluster and 6,144 to draw from, two clusters share one with a computed probability of 6%. All processes of a user now take the next free port from one locked cursor file in the temporary directory. A reservation file per port would also protect stopped clusters, but needs a rule for stale files.
- **Fault injection is a flag, off by default.** Synthetic jobs, delayed jobs and blob latency exist to slow a cluster down, so only benchmarks and tests turn it on.
- **Heaps from resident limits.** A storage node gets 50% of its limit as heap, because its mapped files are resident too. These fractions, and C1 with the serial collector for short-lived clusters, were chosen by reasoning and not compared.

`cluster start` took 10.2 s on 32 idle cores and 21.6 s on two of them, and `demo` 44 s on two (one run each).

## Start-up of a command

`sql "VALUES (1)"` took 1.9 s. `bin/mergepool` now lets the JVM store each command's parsed classes on its first run (`-XX:+AutoCreateSharedArchive`). Three alternating runs on an idle 32-core AMD EPYC virtual machine, in seconds:

| Command | Without the archive | With it |
|---|---|---|
| `sql "VALUES (1)"` | 1.95, 1.92, 1.94 | 1.17, 1.24, 1.17 |
| `load`, 8 rows | 2.10, 2.10, 2.10 | 1.37, 1.37, 1.42 |
| `cluster status` | 1.63, 1.58, 1.65 | 1.10, 1.07, 1.13 |

The first run pays for the archive: 3.8 s for that `load`. The JVM disables Flight Recorder while it may write an archive, so setting `MERGEPOOL_JAVA_OPTIONS` turns the archive off.

Roles have no archive. Writing one at exit would slow `cluster stop` and help only a restart; a training run at build time would lengthen the first `demo`. Neither was measured.

## The smoke workload on two CPUs

`smoke.json` saturates two CPUs from start to end, and must drain within 20 s of its last phase. After the group log and the new engine it
needed about 95 CPU-seconds instead of 72 to 85, and missed that timeout in three of four runs with default options. A third of the time goes to the three blob servers, at
about 12 ms a request in code that is still interpreted. Up to six runs shared one machine, each on its own two CPUs, so these counts are rough.

| Change | Runs that passed |
|---|---|
| No thread priorities | 2 of 2, both in the last 5 s |
| 10 instead of 27 log PUTs a second | 4 of 7, some with other changes |
| Nodes and blob servers compile a method after 50 calls instead of 200 | 1 of 5, some with other changes |
| The same after 16 calls. Kept for short-lived clusters | 7 of 8, some with other changes |

The margin is 5 to 10 s, against 10 to 15 s at d327972. Class archives for the roles, which would shorten the pool's restart, were not tried.
