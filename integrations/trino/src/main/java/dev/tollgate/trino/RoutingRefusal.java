package dev.tollgate.trino;

/** Why a statement may not run, in words for the analyst who sent it. */
class RoutingRefusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    RoutingRefusal(String message) {
        super(message, null, false, false);
    }
}
