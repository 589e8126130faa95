/** The listener for version 3.0 of the PostgreSQL protocol: TLS, authentication, limits and the threads of connections. */
package io.mergepool.postgres;
