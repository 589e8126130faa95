/** Messages, types, values and SQLSTATEs, as PostgreSQL encodes them. */
package io.mergepool.postgres.wire;
