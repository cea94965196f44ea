/** Iceberg's catalogs, tables and scans. Iceberg is not on every class path, so this is called only for an object of Iceberg's. */
package dev.tollgate.spark.iceberg;
