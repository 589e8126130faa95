/** A standby scheduler's forwarding of its peers' messages to the active one. */
package io.mergepool.scheduler.relay;
