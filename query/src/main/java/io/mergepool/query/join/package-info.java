/** Hash joins, and the key filters that they pass to scans. */
package io.mergepool.query.join;
