/** The HTTP interface, and the replica and agent processes that serve it. */
package dev.tollgate.server;
