/** The ledger on Apache Ratis. Nothing outside this module sees a Ratis type. docs/ratis.md lists what it relies on. */
package dev.tollgate.replica.raft;
