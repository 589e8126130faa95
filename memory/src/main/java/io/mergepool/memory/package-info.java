/** A storage node's memory reservations, by tenant and use. */
package io.mergepool.memory;
