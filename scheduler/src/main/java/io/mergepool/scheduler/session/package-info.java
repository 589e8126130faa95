/** The scheduler's state for each connected storage node and executor. */
package io.mergepool.scheduler.session;
