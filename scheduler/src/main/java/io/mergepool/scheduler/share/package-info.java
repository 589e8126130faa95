/** Job queues, weighted fair shares and preemption. */
package io.mergepool.scheduler.share;
