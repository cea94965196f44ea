/** Carries entries from the leader to each follower, and has the follower acknowledge only what it has synced. */
package dev.tollgate.replica.raft.replication;
