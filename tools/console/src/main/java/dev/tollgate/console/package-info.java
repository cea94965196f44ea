/** What commands share: their common options, how they reach a cluster, and how they print. */
package dev.tollgate.console;
