/** The ledger on Apache Ratis. Nothing outside this module sees a Ratis type. */
package dev.tollgate.replica.raft;
