package dev.tollgate.relay;

import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryId;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.hop.Pump;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What an engine calls. */
final class ReadEndpoints {
    private static final long SETTLING_MS = 250;
    private static final String QUERY = "/v1/queries/(?<id>[\\w.:+=@%-]{1,800})";
    private static final Pattern BEYOND_ASCII = Pattern.compile("[\\x80-\\xff]");
    private static final Pattern TRAFFIC = Pattern.compile(QUERY + "/traffic");
    private static final Pattern COPY = Pattern.compile(QUERY + "/copies(?<path>/.*)");
    private static final Pattern FILE = Pattern.compile(
            QUERY + "/(?:inputs/(?<input>\\d{1,6})|outputs/(?<output>\\d{1,6})/(?<site>[^/]+))/files(?<path>/.*)");

    private final Vertx vertx;
    private final LeaseWatches leases;
    private final Forwarder forwarder;
    private final ExposedFiles files;
    private final LinkMetrics metrics;
    private final PinnedVersions versions;
    private final Pauses pauses = new Pauses(Monotonic.millis());

    ReadEndpoints(
            Vertx vertx,
            LeaseWatches leases,
            Forwarder forwarder,
            ExposedFiles files,
            LinkMetrics metrics,
            PinnedVersions versions) {
        this.versions = versions;
        this.metrics = metrics;
        this.files = files;
        this.vertx = vertx;
        this.leases = leases;
        this.forwarder = forwarder;
        vertx.setPeriodic(Pauses.TICK_MS, timer -> hasJustWoken());
    }

    void serve(HttpServerRequest request) {
        try {
            route(request, escaped(Objects.requireNonNullElse(request.path(), "")));
        } catch (ReadRefusal refusal) {
            ReadRefusal.send(refusal, request.response());
        }
    }

    private void route(HttpServerRequest request, String path) {
        forwarder.requireOwnName(request);
        Matcher file = FILE.matcher(path);
        Matcher copy = COPY.matcher(path);
        Matcher traffic = TRAFFIC.matcher(path);
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            request.response().putHeader("Allow", "GET, HEAD");
            throw new ReadRefusal(405, "A relay only reads. Use GET or HEAD.");
        } else if (file.matches()) {
            read(request, file);
        } else if (copy.matches()) {
            describe(request, copy);
        } else if (traffic.matches()) {
            leases.linkBytes(holder(traffic, request))
                    .onSuccess(bytes -> reply(request, Map.of("link_bytes", bytes)))
                    .onFailure(fault -> ReadRefusal.send(fault, request.response()));
        } else if (path.equals("/health")) {
            health(request);
        } else if (path.equals("/metrics")) {
            metrics.serve(request);
        } else if (path.equals("/live")) {
            reply(request, Map.of("status", "ok"));
        } else {
            throw new ReadRefusal(404, "Read a file as /v1/queries/ID/inputs/INDEX/files/FOLDER/FILE.");
        }
    }

    private void describe(HttpServerRequest request, Matcher copy) {
        Loops.onThisOne(vertx, leases.confirm(holder(copy, request)))
                .compose(held ->
                        files.describe(new Read(held.permit().withinSite(), copy.group("path"), Map.of(), true)))
                .onComplete(view -> reply(request, view), fault -> ReadRefusal.send(fault, request.response()));
    }

    private void health(HttpServerRequest request) {
        files.folderFaults()
                .compose(faults -> faults.isEmpty()
                        ? Future.succeededFuture(Map.of("status", "ok"))
                        : Future.failedFuture(new ReadRefusal(503, String.join(" ", faults))))
                .onComplete(ok -> reply(request, ok), fault -> ReadRefusal.send(fault, request.response()));
    }

    /** A read takes a slot only once its lease is confirmed, so one without a token takes none. */
    private void read(HttpServerRequest request, Matcher file) {
        int input = Integer.parseInt(Objects.requireNonNullElse(file.group("input"), file.group("output")));
        Records.Holder holder = holder(file, request);
        // Requests pile up during a pause, and those whose readers gave up must not spend the allowance of their
        // retries.
        Future<Void> settled = hasJustWoken() ? vertx.timer(SETTLING_MS) : Future.succeededFuture();
        settled.compose(now -> Loops.onThisOne(vertx, leases.confirm(holder)))
                .compose(held -> claimed(held, input, file.group("site")))
                .map(held -> {
                    List<Permit.Route> routes = held.permit().routesOf(input, file.group("site"));
                    Pump pump = forwarder.accept(request, held.permit().owner);
                    pump.faulted().onSuccess(fault -> held.permit().traffic.countFault());
                    held.watch().guard(pump);
                    if (!pump.over().isComplete()) {
                        String path = file.group("path");
                        PaidFetch fetch = new PaidFetch(
                                vertx.getOrCreateContext(),
                                forwarder,
                                bytes -> held.watch().claimResent(held.permit(), bytes),
                                pump.over());
                        PinnedVersions.File pinned = versions.fileOf(
                                held.permit().traffic.pins, held.permit().id, input + " " + file.group("site"), path);
                        pump.send(new PinnedRead(new PermittedRead(fetch, request, path), pinned).open(routes));
                    }
                    return pump;
                })
                .onFailure(fault -> ReadRefusal.send(fault, request.response()));
    }

    private Future<LeaseWatches.Held> claimed(LeaseWatches.Held held, int input, @Nullable String ranAt) {
        if (held.permit().routesOf(input, ranAt).stream().noneMatch(Permit.Route::isRemote)) {
            return Future.succeededFuture(held);
        }
        Future<?> claim = held.watch().claim(held.permit());
        return claim.succeeded()
                ? Future.succeededFuture(held)
                : Loops.onThisOne(vertx, claim).map(held);
    }

    private boolean hasJustWoken() {
        return pauses.hasJustEnded(Monotonic.millis());
    }

    /** Some clients send a name's bytes as they are, and each arrives as one character. */
    private static String escaped(String path) {
        return BEYOND_ASCII
                .matcher(path)
                .replaceAll(found -> "%" + Integer.toHexString(found.group().charAt(0)));
    }

    /** One spelling for each ID, since it names the flow whose rate its reads share. */
    private static Records.Holder holder(Matcher path, HttpServerRequest request) {
        try {
            String id = URI.create("/" + path.group("id")).getPath().substring(1);
            QueryId.check(id);
            return new Records.Holder(id, Objects.requireNonNullElse(request.getHeader("Authorization"), ""));
        } catch (IllegalArgumentException | InvalidInputException fault) {
            throw new ReadRefusal(400, "The query's ID is not valid: " + fault.getMessage());
        }
    }

    private static void reply(HttpServerRequest request, Object body) {
        request.response().putHeader("Content-Type", "application/json").end(Buffer.buffer(Json.bytes(body)));
    }
}
