package dev.tollgate.trino;

import java.util.concurrent.CompletionException;

final class Faults {
    private Faults() {}

    /** What a future's stage failed with. */
    static Throwable cause(Throwable fault) {
        return fault instanceof CompletionException && fault.getCause() != null ? fault.getCause() : fault;
    }
}
