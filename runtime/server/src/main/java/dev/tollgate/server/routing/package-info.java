/** Gets each request to the leader of its cell, and each probe to an agent. */
package dev.tollgate.server.routing;
