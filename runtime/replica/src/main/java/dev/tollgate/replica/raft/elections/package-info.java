/** Decides when a replica stands for election, and when a leader steps down or hands over. */
package dev.tollgate.replica.raft.elections;
