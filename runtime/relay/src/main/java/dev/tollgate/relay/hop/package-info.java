/** The data path: a read travels back along its route, a link at a time, and each site paces what it sends. */
package dev.tollgate.relay.hop;
