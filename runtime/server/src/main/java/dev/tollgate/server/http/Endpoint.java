package dev.tollgate.server.http;

import dev.tollgate.model.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param path with at most one {@code {variable}}, which stands for one segment
 * @param parameters those that it reads from the URL
 */
record Endpoint(
        String method,
        String path,
        Authenticator.Access access,
        int maxBodyBytes,
        Consumer<HttpExchange> handler,
        List<String> parameters,
        Cargo cargo) {
    /** What its bodies are about, which decides their room and their turn. */
    enum Cargo {
        /** Keeping or ending leases. */
        LEASES,
        /** A batch's operations, which count as that if none of them submits or reads. */
        OPS,
        OTHER
    }

    Endpoint(
            String method, String path, Authenticator.Access access, int maxBodyBytes, Consumer<HttpExchange> handler) {
        this(method, path, access, maxBodyBytes, handler, List.of("timeout_s"), Cargo.OTHER);
    }

    Endpoint taking(String... more) {
        return new Endpoint(
                method,
                path,
                access,
                maxBodyBytes,
                handler,
                Stream.concat(Stream.of(more), parameters.stream()).toList(),
                cargo);
    }

    Endpoint carrying(Cargo other) {
        return new Endpoint(method, path, access, maxBodyBytes, handler, parameters, other);
    }

    /** A misspelt parameter of the API must not pass for its default. Browsers and scrapers add their own elsewhere. */
    void check(Map<String, List<String>> given) {
        if (!path.startsWith("/v1/")) {
            return;
        }
        given.forEach((name, values) -> {
            if (!parameters.contains(name)) {
                throw new InvalidInputException(
                        name, "is not a parameter of this path. It takes " + String.join(", ", parameters) + ".");
            }
            if (values.size() > 1) {
                throw new InvalidInputException(name, "is repeated. Give it once.");
            }
        });
    }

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
