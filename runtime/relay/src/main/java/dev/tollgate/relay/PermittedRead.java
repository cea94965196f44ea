package dev.tollgate.relay;

import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reader's request, on its way along a route of its permit, and charged to its query. */
record PermittedRead(PaidFetch upstream, HttpServerRequest request, String path) {
    /** About what a request and its answer's headers put on a link, besides the reader's own text. */
    private static final int REQUEST_BYTES = 256;

    /**
     * The answers after which another route may do better. If none does, the reader gets the one that comes first here. An engine
     * may take 404 for a deletion, so that comes last.
     */
    private static final List<Integer> FAILURES = List.of(503, 504, 502, ReadRefusal.BEYOND_ALLOWANCE, 412, 404);

    /** Sends a read to a route on which it is paid for. */
    private static final class Detour extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient Permit.Route route;

        Detour(Permit.Route route) {
            super(null, null, false, false);
            this.route = route;
        }
    }

    /** Takes the first of the routes that works, has allowance for the read, and leads to a copy with the version that it asks for. */
    Future<Content> open(List<Permit.Route> routes, UnaryOperator<Read> form) {
        return new Search(Permit.inOrder(routes, ByteRange.mostBytes(request.getHeader("Range"))), form).next();
    }

    private final class Search {
        private final UnaryOperator<Read> form;
        private final Deque<Permit.Route> untried;

        /** Those that have not been tried as a detour, and have not failed for a reason other than the read's size. */
        private final List<Permit.Route> detours;

        private @Nullable Future<Content> best;

        Search(List<Permit.Route> routes, UnaryOperator<Read> form) {
            this.form = form;
            untried = new ArrayDeque<>(routes);
            detours = new CopyOnWriteArrayList<>(routes);
        }

        Future<Content> next() {
            Permit.Route route = untried.remove();
            return Future.succeededFuture()
                    .compose(nothing -> open(route, form, bytes -> detour(route, bytes)))
                    .transform(result -> {
                        if (result.cause() instanceof Detour detour) {
                            detours.removeIf(detour.route::hasLinksOf);
                            untried.addFirst(route);
                            untried.addFirst(detour.route);
                            return next();
                        }
                        return hear(
                                route,
                                result.succeeded()
                                        ? Future.succeededFuture(result.result())
                                        : Future.failedFuture(result.cause()));
                    });
        }

        /** Any thread may call it. */
        private @Nullable Detour detour(Permit.Route from, long bytes) {
            return detours.stream()
                    .filter(other -> other.isBilled() && !other.hasLinksOf(from))
                    .map(other -> other.inPlaceOf(from))
                    .filter(other -> other.isPaidFor(path, request.getHeader("Range"), bytes))
                    .findFirst()
                    .map(Detour::new)
                    .orElse(null);
        }

        private Future<Content> hear(Permit.Route route, Future<Content> answer) {
            int status = statusOf(answer);
            if (status != ReadRefusal.BEYOND_ALLOWANCE) {
                Predicate<Permit.Route> failsAlike = status == 502
                        ? route::hasLinksOf
                        : other -> !FAILURES.contains(status) || other.origin().equals(route.origin());
                untried.removeIf(failsAlike);
                detours.removeIf(failsAlike);
            }
            Future<Content> earlier = best;
            boolean wins = earlier == null || FAILURES.indexOf(status) <= FAILURES.indexOf(statusOf(earlier));
            Future<Content> kept = earlier == null || wins ? answer : earlier;
            Future<Content> lost = wins ? earlier : answer;
            best = kept;
            Future<Void> discarded = lost == null || lost.failed()
                    ? Future.succeededFuture()
                    : lost.result().discard(upstream.over());
            if (untried.isEmpty() || upstream.over().isComplete()) {
                return kept;
            }
            if (status == 502) {
                route.countFault();
            }
            return discarded.compose(done -> next());
        }
    }

    private static int statusOf(Future<Content> answer) {
        return answer.succeeded() ? answer.result().status() : ReadRefusal.statusOf(answer.cause());
    }

    private Future<Content> open(
            Permit.Route route, UnaryOperator<Read> form, LongFunction<@Nullable RuntimeException> detours) {
        Read asked = Read.of(request, route.open(path, request.getHeader("Range")), path);
        Read read = form.apply(asked);
        return Future.succeededFuture()
                .compose(nothing -> {
                    route.charge(REQUEST_BYTES
                            + path.length()
                            + asked.headers().values().stream()
                                    .mapToLong(String::length)
                                    .sum());
                    return upstream.fetch(new PaidFetch.Order(
                            route,
                            read,
                            content -> charged(versioned(content, read), content.dataBytes(read), route),
                            detours));
                })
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
