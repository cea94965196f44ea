/** Reads files from other sites through a relay, along a query's admitted routes. */
package dev.tollgate.spark.relay;
