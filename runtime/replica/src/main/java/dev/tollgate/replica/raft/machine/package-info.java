/** The state machine: it applies the log to the ledger, and takes checkpoints. */
package dev.tollgate.replica.raft.machine;
