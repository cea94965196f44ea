/** The application's settings, and whom each statement is for. */
package dev.tollgate.spark.settings;
