/** The data and the HTTP handler of the dashboard. */
package io.mergepool.scheduler.dashboard;
