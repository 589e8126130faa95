/** The executor role: runs merge attempts for the shards' owners in the slots that the scheduler assigns. */
package io.mergepool.executor;
