/** Tables that releases before 0.4.0 stored in the group's catalog object. */
package io.mergepool.node.migration;
