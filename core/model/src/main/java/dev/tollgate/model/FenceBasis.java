package dev.tollgate.model;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/cells/NAME/fence}.
 *
 * @param seen stands for what the cluster has heard of the cell, and a fence must state it. Null below feature level 6.
 */
public record FenceBasis(@Nullable String seen) {
    public static final String PARAMETER = "seen";
}
