/** Shadow mode, in which Spark runs as it would alone, and the extension only logs what it would have done. */
package dev.tollgate.spark.shadow;
