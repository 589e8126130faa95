/** The state of an authenticated connection: settings, prepared statements, portals and the transaction. */
package io.mergepool.postgres.session;
