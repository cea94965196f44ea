/** Adapters to Ratis: its server, messages, settings, storage and connections, and the mends that they need. */
package dev.tollgate.replica.raft.ratis;
