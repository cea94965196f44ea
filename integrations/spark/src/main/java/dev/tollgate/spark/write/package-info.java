/** Checks where a command writes, and sees to it that a refusal leaves its table as it was. */
package dev.tollgate.spark.write;
