package dev.tollgate.trino;

/** Why a statement may not run, in words for the analyst who sent it. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refusal(String message) {
        super(message, null, false, false);
    }
}
