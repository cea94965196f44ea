package dev.tollgate.server.http;

/** Ends a request, or one op of a batch, with an error other than 400. */
final class HttpRefusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Response response;

    HttpRefusal(int status, String field, String problem) {
        super(problem, null, false, false);
        response = Response.problem(status, field, problem);
    }

    Response response() {
        return response;
    }
}
