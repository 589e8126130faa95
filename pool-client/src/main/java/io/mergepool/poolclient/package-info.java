/** The connections of storage nodes and executors to the scheduler. */
package io.mergepool.poolclient;
