/** The pool's durable records: reservations and the tenants' usage. */
package io.mergepool.scheduler.records;
