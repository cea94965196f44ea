/** A node that plans queries, and keeps nothing but caches. */
package dev.tollgate.peer.decider;
