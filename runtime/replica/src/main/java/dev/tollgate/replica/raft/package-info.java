/** The ledger on Apache Ratis. Nothing outside this package sees a Ratis type. */
package dev.tollgate.replica.raft;
