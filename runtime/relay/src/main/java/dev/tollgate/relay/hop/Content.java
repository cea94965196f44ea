package dev.tollgate.relay.hop;

import java.util.List;
import java.util.Map;

/** The answer to a {@link Read}. */
public record Content(int status, Map<String, String> headers, Body body) {
    /** Those that are passed on from hop to hop. */
    static final List<String> HEADERS =
            List.of("Content-Length", "Content-Range", "Content-Type", "Accept-Ranges", "Last-Modified", "Retry-After");

    public boolean isData() {
        return status < 300;
    }
}
