package dev.tollgate.simulation.invariants;

/**
 * Until when a client process takes itself to be allowed to run a query, by the answers that it has read. It replaces that
 * process's earlier belief.
 *
 * @param job the first ID in its line of replacements
 * @param askedAt when it sent the request that promised this
 * @param until 0 if it runs nothing
 */
public record Belief(String job, int process, String id, long askedAt, long until) {}
