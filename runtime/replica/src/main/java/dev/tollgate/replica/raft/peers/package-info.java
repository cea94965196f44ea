/** Who the cell's replicas are, and what each tells the others in its polls. */
package dev.tollgate.replica.raft.peers;
