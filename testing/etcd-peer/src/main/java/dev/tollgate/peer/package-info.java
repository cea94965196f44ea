/** The system that Tollgate is measured against. See journal/peer.md. */
package dev.tollgate.peer;
