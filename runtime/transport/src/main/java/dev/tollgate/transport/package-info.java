/** What every process shares: its configuration and its connections to other nodes. */
package dev.tollgate.transport;
