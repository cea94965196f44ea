package dev.tollgate.trino;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.clock.BootClock;
import dev.tollgate.model.Catalog;
import dev.tollgate.sizing.Sizes;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The router's process: {@code POST /route} for the gateway, {@code POST /events} for Trino, and the sweeps. */
public final class RouterServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RouterServer.class);

    /** Trino's JSON is in camel case, and may be nested deeper than the product's own mapper allows. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** An event holds the query's plan. One that is refused costs only its figures. */
    private static final int MAX_BODY_BYTES = 32 << 20;

    /** The gateway passes the client's headers on, and with them its prepared statements. Trino's limit is 2 MB. */
    private static final int MAX_HEADER_BYTES = 2 << 20;

    private static final int HURRY_MS = 100;

    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            // Otherwise a host that moves is never found again.
            .setAddressResolverOptions(new AddressResolverOptions()
                    .setHostsRefreshPeriodUnit(TimeUnit.SECONDS)
                    .setHostsRefreshPeriod(1)
                    .setCacheMaxTimeToLive(30))
            .setEventLoopPoolSize(2)
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));

    private final Map<String, SiteWatch> watches = new HashMap<>();

    private RouterServer() {}

    /** The paths in {@code config} count from {@code folder}. {@code patience} is the client's. */
    public static RouterServer start(
            RouterConfig config, Path folder, Supplier<Catalog> catalog, TollgateClient client, Duration patience)
            throws IOException {
        RouterServer server = new RouterServer();
        try {
            server.serve(config, folder, catalog, new ClientLeases(client), patience);
            return server;
        } catch (IOException | RuntimeException fault) {
            server.close();
            throw fault;
        }
    }

    /** It kills and releases nothing, so that the next router can take the leases over. */
    @Override
    public void close() {
        vertx.close().await();
        watches.values().forEach(SiteWatch::abandonAll);
    }

    private void serve(
            RouterConfig config, Path folder, Supplier<Catalog> catalog, RouterLeases leases, Duration patience)
            throws IOException {
        Duration startTimeout = config.startTimeout();
        String authority = read(folder, config.security().authority()).toString();
        Predicate<String> switchedOn = watchGateway(config.gateway(), folder);
        StartGate gate = new StartGate(watches.keySet(), BootClock::nanos);
        for (RouterConfig.Cluster cluster : config.clusters()) {
            Coordinator coordinator = new HttpCoordinator(vertx, cluster, folder);
            watches.put(
                    cluster.site(),
                    new SiteWatch(cluster, authority, coordinator, leases, gate, startTimeout, BootClock::nanos));
        }
        Sizes sizes = new Sizes(config.sizesFile() == null ? null : folder.resolve(config.sizesFile()));
        LeaseIds ids = new LeaseIds(config.clusters().get(0).url() + " " + authority);
        StrayLeases strays = new StrayLeases(leases, ids, watches, BootClock::nanos);
        Router router =
                new Router(config, catalog, leases, ids, sizes, gate, watches, switchedOn, patience, BootClock::nanos);
        try {
            vertx.createHttpServer(options(config.security(), folder))
                    .requestHandler(request -> handle(router, request))
                    .exceptionHandler(fault -> LOG.warn("Turned a caller away: {}", fault.getMessage()))
                    .listen(config.listen().socketAddress())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException fault) {
            throw new IOException("Cannot serve at " + config.listen() + ": " + fault.getMessage(), fault);
        }
        vertx.setPeriodic(
                0, SiteWatch.PERIOD.toMillis(), timer -> watches.values().forEach(SiteWatch::sweep));
        vertx.setPeriodic(0, SiteWatch.PERIOD.toMillis(), timer -> strays.look());
        vertx.setPeriodic(HURRY_MS, timer -> router.hurry());
        LOG.info("Routing at https://{}/route", config.listen());
    }

    private Predicate<String> watchGateway(RouterConfig.@Nullable Gateway gateway, Path folder) throws IOException {
        if (gateway == null) {
            LOG.warn("No gateway is configured, so statements will also go to a cluster that is switched off there");
            return site -> true;
        }
        Path authority = gateway.authority() == null ? null : folder.resolve(gateway.authority());
        GatewayGroups groups = new GatewayGroups(new CoordinatorHttp(vertx, gateway.url(), authority));
        vertx.setPeriodic(0, SiteWatch.PERIOD.toMillis(), timer -> groups.refresh());
        return groups;
    }

    private static HttpServerOptions options(RouterConfig.Security security, Path folder) throws IOException {
        return new HttpServerOptions()
                .setSsl(true)
                .setClientAuth(ClientAuth.REQUIRED)
                .setTrustOptions(new PemTrustOptions().addCertValue(read(folder, security.authority())))
                .setKeyCertOptions(new PemKeyCertOptions()
                        .setCertValue(read(folder, security.certificate()))
                        .setKeyValue(read(folder, security.key())))
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHandle100ContinueAutomatically(true);
    }

    private static Buffer read(Path folder, String file) throws IOException {
        return Buffer.buffer(Files.readAllBytes(folder.resolve(file)));
    }

    private static void handle(Router router, HttpServerRequest request) {
        String path = request.method().equals(HttpMethod.POST) ? String.valueOf(request.path()) : "";
        switch (path) {
            case "/route" -> withBody(request, body -> route(router, request, body));
            case "/events" ->
                withBody(request, event -> {
                    router.event(event);
                    request.response().end();
                });
            default -> request.response().setStatusCode(404).end("Post to /route or /events.\n");
        }
    }

    private static void route(Router router, HttpServerRequest request, JsonNode body) {
        CompletableFuture<Boolean> hungUp = new CompletableFuture<>();
        request.response().closeHandler(closed -> {
            if (!request.response().ended()) {
                hungUp.complete(true);
            }
        });
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        request.headers()
                .names()
                .forEach(name ->
                        headers.put(name, String.join(",", request.headers().getAll(name))));
        // Only the gateway's own file can say whether a post without credentials had none, or the gateway kept them
        // back.
        boolean withCredentials = "passed".equals(request.getParam("credentials"));
        Future.fromCompletionStage(router.route(body, headers, withCredentials, hungUp))
                .onSuccess(route -> request.response()
                        .putHeader("Content-Type", "application/json")
                        .end(MAPPER.valueToTree(route).toString()));
    }

    private static void withBody(HttpServerRequest request, Consumer<JsonNode> action) {
        Buffer body = Buffer.buffer();
        request.exceptionHandler(fault -> LOG.debug("A caller went away", fault));
        request.handler(chunk -> {
            if (body.length() + chunk.length() > MAX_BODY_BYTES) {
                request.handler(rest -> {}).endHandler(null);
                request.response().setStatusCode(413).end("The limit is 32 MiB.\n");
            } else {
                body.appendBuffer(chunk);
            }
        });
        request.endHandler(end -> {
            try {
                action.accept(MAPPER.readTree(body.getBytes()));
            } catch (IOException | RuntimeException fault) {
                LOG.warn("Cannot read a post to {}: {}", request.path(), fault.getMessage());
                request.response().setStatusCode(400).end("The body cannot be read.\n");
            }
        });
    }
}
