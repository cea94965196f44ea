/** Seeded synthetic estates and traffic. */
package dev.tollgate.analysis.workload;
