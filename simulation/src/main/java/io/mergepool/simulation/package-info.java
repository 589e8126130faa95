/** The deterministic simulation: a virtual clock, network and store, with faults and invariant checks. */
package io.mergepool.simulation;
