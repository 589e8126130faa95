/** The service behind the operator commands of a node group. */
package io.mergepool.node.admin;
