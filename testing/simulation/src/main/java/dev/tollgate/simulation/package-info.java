/** Runs the real core in virtual time: trace replay and seeded faults. */
package dev.tollgate.simulation;
