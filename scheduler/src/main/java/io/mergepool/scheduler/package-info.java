/** The scheduler role: assigns the pool's slots to jobs. */
package io.mergepool.scheduler;
