@NullMarked
package dev.tollgate.benchmarks.ledger;

import org.jspecify.annotations.NullMarked;
