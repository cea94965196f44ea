/** Workloads, log import, the hindsight bound and reports. */
package dev.tollgate.analysis;
