/** Brings back a replica whose disk may be old, empty or damaged, and keeps it from voting until then. */
package dev.tollgate.replica.raft.recovery;
