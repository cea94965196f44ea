/** Copies a checkpoint from another replica: for a follower that is behind the log, or whose files are damaged. */
package dev.tollgate.replica.refill;
