/** What an estate costs as it gains sites, cells and tenants. */
@NullMarked
package dev.tollgate.benchmarks.scale;

import org.jspecify.annotations.NullMarked;
