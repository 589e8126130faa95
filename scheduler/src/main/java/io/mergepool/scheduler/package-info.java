/** The scheduler role: assigns the pool's slots to jobs, and holds no durable state. */
package io.mergepool.scheduler;
