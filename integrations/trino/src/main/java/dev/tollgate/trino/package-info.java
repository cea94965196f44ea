/** A router for Trino Gateway: it admits each statement, names its site, and holds its lease until it ends. */
package dev.tollgate.trino;
