/** The leader alone. */
@NullMarked
package dev.tollgate.benchmarks.leader;

import org.jspecify.annotations.NullMarked;
