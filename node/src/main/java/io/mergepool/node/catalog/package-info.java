/** The group's catalog object, the replicas of the tenants' catalogs, and the reconciliation of both. */
package io.mergepool.node.catalog;
