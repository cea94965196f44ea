package dev.tollgate.model;

/**
 * The body of {@code GET /v1/home}.
 *
 * @param suffix how a new ID should end, such as {@code @fra}
 * @param cell the cell that decides such IDs, and has just answered
 */
public record Home(String suffix, String cell) {}
