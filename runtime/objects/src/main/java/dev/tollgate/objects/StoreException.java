package dev.tollgate.objects;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A call to an object store failed. The message names the object, and never a secret. */
public final class StoreException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The store answered that it has no such object. */
        MISSING,
        /** A condition failed: the object has another version, or exists already. Nothing was written. */
        CHANGED,
        /** The store is down, slow or busy. A write may have happened, or may yet happen. Try again. */
        UNREACHABLE,
        /** The credentials, the bucket or the request are wrong, so trying again will not help. */
        REFUSED
    }

    private final Kind kind;

    public StoreException(Kind kind, String message) {
        this(kind, message, null);
    }

    public StoreException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }
}
