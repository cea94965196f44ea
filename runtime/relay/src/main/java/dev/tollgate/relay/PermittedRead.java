package dev.tollgate.relay;

import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A reader's request, on its way along a route of its permit, and charged to its query. */
record PermittedRead(PaidFetch upstream, HttpServerRequest request, String path) {
    /** About what a request and its answer's headers put on a link, besides the reader's own text. */
    private static final int REQUEST_BYTES = 256;

    /** Copies can differ, so a reader that names no version is kept to one, or its ranges could come from two. */
    Future<Content> open(List<Permit.Route> routes, PinnedVersions versions, UUID file) {
        if (routes.stream().map(Permit.Route::origin).distinct().count() == 1) {
            return open(routes, Read::ofOneCopy);
        }
        if (request.headers().contains("If-Match") && !"*".equals(request.getHeader("If-Match"))) {
            return open(routes, read -> read);
        }
        String main = Collections.max(routes, Permit.Route.BY_SHARE).origin();
        List<Permit.Route> toMain =
                routes.stream().filter(route -> route.origin().equals(main)).toList();
        if (request.headers().contains("If-Unmodified-Since")) {
            return open(toMain, read -> read); // An If-Match would take that condition's place.
        }
        String pinned = versions.etagOf(file);
        if (pinned != null) {
            return open(routes, read -> read.matching(pinned));
        }
        return open(toMain, Read::ofItsVersion).compose(head -> {
            head.body().close();
            String etag = head.isData() ? head.headers().get("ETag") : null;
            if (etag == null) {
                return open(toMain, read -> read); // It tells why not, which the answer to a HEAD does not.
            }
            String first = versions.pin(file, etag);
            return open(routes, read -> read.matching(first));
        });
    }

    /** Takes the first of the routes whose links have allowance for it, and whose copy has the version that it asks for. */
    private Future<Content> open(List<Permit.Route> routes, UnaryOperator<Read> form) {
        Permit.Route first = routes.get(0);
        return Future.succeededFuture().compose(nothing -> open(first, form)).transform(answer -> {
            int status = answer.succeeded() ? answer.result().status() : ReadRefusal.statusOf(answer.cause());
            List<Permit.Route> others = routes.stream()
                    .skip(1)
                    .filter(route -> status == ReadRefusal.BEYOND_ALLOWANCE
                            || (status == 412 && !route.origin().equals(first.origin())))
                    .toList();
            if (others.isEmpty()) {
                return answer.succeeded()
                        ? Future.succeededFuture(answer.result())
                        : Future.failedFuture(answer.cause());
            }
            if (answer.succeeded()) {
                answer.result().body().close();
            }
            return open(others, form);
        });
    }

    private Future<Content> open(Permit.Route route, UnaryOperator<Read> form) {
        Read asked = Read.of(request, route.open(path, request.getHeader("Range")), path);
        Read read = form.apply(asked);
        return Future.succeededFuture()
                .compose(nothing -> {
                    route.charge(REQUEST_BYTES
                            + path.length()
                            + asked.headers().values().stream()
                                    .mapToLong(String::length)
                                    .sum());
                    return upstream.fetch(route, read);
                })
                .map(content -> versioned(content, read))
                .map(content -> charged(content, content.dataBytes(read), route))
                .andThen(opened ->
                        route.opened(opened.succeeded() ? opened.result().dataBytes(read) : 0));
    }

    /** A relay of the last release drops conditions and ETags, so its bytes may be of any version. */
    private static Content versioned(Content content, Read read) {
        boolean conditional =
                Stream.of("If-Match", "If-Range", "If-Unmodified-Since").anyMatch(read.headers()::containsKey);
        if (conditional && content.isData() && !content.headers().containsKey("ETag")) {
            content.body().close();
            throw new ReadRefusal(502, "A relay on the route cannot check the file's version. Upgrade it.");
        }
        return content;
    }

    private Content charged(Content content, long bytes, Permit.Route route) {
        int version = content.headers().getOrDefault("ETag", "").hashCode();
        String range = content.status() == 206 ? request.getHeader("Range") : null;
        ByteRange asked = new ByteRange(ByteRange.startOf(content.headers().get("Content-Range")), bytes);
        try {
            return content.metered(bytes, route::delivered, route.chargeRead(path, range, version, asked));
        } catch (ReadRefusal refusal) {
            content.body().close();
            throw refusal;
        }
    }
}
