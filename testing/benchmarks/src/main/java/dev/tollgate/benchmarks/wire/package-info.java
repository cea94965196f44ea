/** The mesh and the packed format, measured against what a library would give. */
package dev.tollgate.benchmarks.wire;
