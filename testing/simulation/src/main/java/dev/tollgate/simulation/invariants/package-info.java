/** The promises, each as a small watcher that keeps its own accounts and throws at the first step that breaks one. */
package dev.tollgate.simulation.invariants;
