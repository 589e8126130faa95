package io.mergepool.query;

import io.mergepool.format.TableSchema;

/** A catalog entry. Immutable for a given tableId. */
public record TableDefinition(String tenantName, String name, long tableId, TableSchema schema, int shardCount) {}
