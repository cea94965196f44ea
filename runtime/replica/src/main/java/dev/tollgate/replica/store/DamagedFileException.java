package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file is not as it was written. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(Path file, Object evidence) {
        super(file + " is damaged: " + evidence);
    }
}
