/** The replicated state machine: decisions, leases and loans. Pure. */
package dev.tollgate.ledger;
