/** The pool's desired size, and the providers that start and stop executors. */
package io.mergepool.scheduler.autoscale;
