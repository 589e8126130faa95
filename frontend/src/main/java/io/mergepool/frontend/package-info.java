/** A storage node's Flight SQL service. */
package io.mergepool.frontend;
