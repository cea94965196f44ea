package dev.tollgate.client;

/** A request, apart from the node that gets it. The path includes its query string. */
record HttpRequest(String method, String path, byte[] body) {
    static HttpRequest get(String path) {
        return new HttpRequest("GET", path, new byte[0]);
    }
}
