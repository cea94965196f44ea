package dev.tollgate.ledger;

/**
 * What the waiting line needs to know of a running query, so that a new leader need not read it. A stored format.
 *
 * @param value as capped for its tenant
 * @param fromMs the lease time of its admission
 */
public record Run(String tenant, double value, double cores, double expectedS, long fromMs) {}
