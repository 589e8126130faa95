/** The logical relations that the binder creates and the optimizer rewrites. */
package io.mergepool.sql.relation;
