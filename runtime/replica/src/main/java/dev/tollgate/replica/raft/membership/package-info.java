/** Changes a cell's voters: growth from three to five, and swaps with standbys. */
package dev.tollgate.replica.raft.membership;
