/** How quick the planner is, and how near to the exact optimum. */
package dev.tollgate.benchmarks.planner;
