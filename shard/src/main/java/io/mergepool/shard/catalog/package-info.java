/** The tenants' catalogs as a pure state machine, which a log stream's leader runs and every node replicates. */
package io.mergepool.shard.catalog;
