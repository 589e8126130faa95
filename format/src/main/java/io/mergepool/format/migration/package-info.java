/** What an executor needs to write base files for the nodes of release 0.3.0, with which it may share a pool. */
package io.mergepool.format.migration;
