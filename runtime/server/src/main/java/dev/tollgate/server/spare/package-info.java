/** Runs the sharing of spare capacity on a node's clock and connections. */
package dev.tollgate.server.spare;
