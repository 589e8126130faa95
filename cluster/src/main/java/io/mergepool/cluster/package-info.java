/** A cluster of local processes in one data directory, and the JVM options of each role. */
package io.mergepool.cluster;
