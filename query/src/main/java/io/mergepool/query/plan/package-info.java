/** The nodes of an executable plan. */
package io.mergepool.query.plan;
