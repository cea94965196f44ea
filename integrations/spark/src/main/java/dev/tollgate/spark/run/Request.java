package dev.tollgate.spark.run;

import dev.tollgate.model.Input;
import java.util.List;
import java.util.Set;

/** The part of a query that says what it needs. */
record Request(List<Input> inputs, Set<String> computeSites, double durationS, double expectedCoreS) {}
