/** Table scans: key selection and filters on a shard's snapshot. */
package io.mergepool.query.scan;
