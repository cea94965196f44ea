package dev.tollgate.replica.store;

import java.io.IOException;

/** A file or object is not as it was written. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(Object file, Object evidence) {
        super(file + " is damaged: " + evidence);
    }
}
