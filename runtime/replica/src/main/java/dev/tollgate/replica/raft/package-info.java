/**
 * The ledger on Apache Ratis. This package puts the parts together, and filters Ratis's calls by their rules. Each part uses only
 * those before it: peers, ratis, machine, agreement, membership, recovery, health, elections and replication.
 *
 * <p>Nothing outside this module sees a Ratis type. The module's README lists what it relies on.
 */
package dev.tollgate.replica.raft;
