package dev.tollgate.simulation.invariants;

/** A broken promise. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Class<?> checker;

    public Violation(Object checker, String what) {
        super(checker.getClass().getSimpleName() + ": " + what);
        this.checker = checker.getClass();
    }

    public Class<?> checker() {
        return checker;
    }
}
