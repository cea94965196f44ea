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

    /** For a name that this node has not heard of, which may be new. */
    static HttpRefusal unchecked(String field) {
        return new HttpRefusal(
                503, field, "is not known to this node, and the latest topology cannot be read. Ask again shortly.");
    }
}
