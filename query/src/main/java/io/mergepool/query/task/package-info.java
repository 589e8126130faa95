/** The query threads, which tenants share by weight. */
package io.mergepool.query.task;
