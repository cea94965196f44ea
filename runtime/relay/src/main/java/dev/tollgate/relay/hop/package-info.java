/** The data path: a read travels back along its route, a link at a time, and each site decides when its bytes leave. */
package dev.tollgate.relay.hop;
