package dev.tollgate.server.http;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param path with at most one {@code {variable}}, which stands for one segment
 */
record Endpoint(String method, String path, Gate.Access access, int maxBodyBytes, Consumer<Exchange> handler) {
    /** The value of the variable, which is empty if the path has none, or null if the path is another. */
    @Nullable
    String match(String requested) {
        int open = path.indexOf('{');
        if (open < 0) {
            return path.equals(requested) ? "" : null;
        }
        int rest = path.indexOf('}') + 1;
        int end = requested.length() - (path.length() - rest);
        boolean fits = end > open
                && requested.regionMatches(0, path, 0, open)
                && requested.regionMatches(end, path, rest, path.length() - rest)
                && requested.lastIndexOf('/', end - 1) < open;
        return fits ? requested.substring(open, end) : null;
    }
}
