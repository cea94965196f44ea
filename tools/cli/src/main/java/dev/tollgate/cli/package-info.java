/** The tollgate command. */
package dev.tollgate.cli;
