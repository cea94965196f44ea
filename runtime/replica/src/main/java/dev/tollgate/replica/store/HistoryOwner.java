package dev.tollgate.replica.store;

/**
 * Whose history a file holds. A stored format.
 *
 * @param cluster see {@link Identity}
 * @param generation see {@link Terms#origin}
 */
public record HistoryOwner(String cluster, String cell, long generation) {
    /** Goes into each checksum within a file, so that no part of another cell's file passes as this one's. */
    long salt() {
        return (generation + (cluster + "/" + cell).hashCode()) * 0x9E3779B97F4A7C15L;
    }
}
