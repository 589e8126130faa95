/** The workload format of workloads/README.md, and the rows that it defines. */
package io.mergepool.bench.workload;
