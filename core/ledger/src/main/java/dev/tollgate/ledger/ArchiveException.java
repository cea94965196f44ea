package dev.tollgate.ledger;

import org.jspecify.annotations.Nullable;

/** What was asked for may be in the archive, which cannot be read now. */
public final class ArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ArchiveException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
