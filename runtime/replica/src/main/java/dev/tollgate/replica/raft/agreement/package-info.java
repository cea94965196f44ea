/** Finds a replica whose ledger or stored events differ from the others', though their logs are equal. */
package dev.tollgate.replica.raft.agreement;
