/** Runs placements on the workers, checks every stream, and compares the outcome with the plan. */
package dev.tollgate.testbed.execution;
