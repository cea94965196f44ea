/** Starts etcd, the deciders and the agents on one machine. */
package dev.tollgate.peer.rig;
