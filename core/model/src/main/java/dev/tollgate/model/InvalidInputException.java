package dev.tollgate.model;

/** Input that a user must correct. It names the field, and says what is wrong and what would cure it. */
public final class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String field;
    private final String problem;

    public InvalidInputException(String field, String problem) {
        super(field.isEmpty() ? problem : field + ": " + problem);
        this.field = field;
        this.problem = problem;
    }

    /** A path such as {@code inputs[1].gb}, or empty if the whole document is at fault. */
    public String field() {
        return field;
    }

    public String problem() {
        return problem;
    }

    /** The same fault, seen from the document that holds this one at {@code path}. */
    public InvalidInputException within(String path) {
        return new InvalidInputException(
                path.isEmpty() || field.isEmpty() ? path + field : path + "." + field, problem);
    }
}
