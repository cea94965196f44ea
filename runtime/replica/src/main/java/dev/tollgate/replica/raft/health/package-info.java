/** Measures a replica's disk and processor, and decides whether it is too sick to lead. */
package dev.tollgate.replica.raft.health;
