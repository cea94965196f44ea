package dev.tollgate.spark;

/** Why a query may not run, or had to stop, in words for the analyst who sent it. */
public final class PlacementException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PlacementException(String message) {
        super(message);
    }

    public PlacementException(String message, Throwable cause) {
        super(message, cause);
    }
}
