package dev.tollgate.relay.hop;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.net.URLEncoder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connections to the nodes at the far ends of this site's links. */
final class Neighbours {
    private static final int CONNECT_TIMEOUT_MS = 5000;
    private static final String CLUSTER_HEADER = "Tollgate-To-Cluster";
    private static final String NODE_HEADER = "Tollgate-To-Node";

    /** A new connection costs two round trips and a slow start. Some clouds' gateways forget an idle one after 240 s. */
    static final int KEEP_ALIVE_S = 200;

    private final Vertx vertx;
    private final @Nullable Tls tls;
    private final Supplier<NodeConfig> config;
    private final int mostToEach;

    /** A connection stays on the loop that made it, so each loop has its own. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<HttpClient> client = ThreadLocal.withInitial(this::newClient);

    /** At most so many connections to each node. */
    Neighbours(Vertx vertx, @Nullable Tls tls, Supplier<NodeConfig> config, int mostToEach) {
        this.vertx = vertx;
        this.tls = tls;
        this.config = config;
        this.mostToEach = mostToEach;
    }

    /** A route names sites and nodes, and never addresses, so a node dials only its own peers. A null node is the relay. */
    Future<HttpClientRequest> request(String site, @Nullable String node, RequestOptions options) {
        for (NodeConfig.Peer peer : config.get().peers()) {
            boolean named = node == null || node.equals(peer.name());
            if (named && peer.site().equals(site) && peer.bulk() != null) {
                Address address = Address.parse(peer.bulk());
                options.putHeader(NODE_HEADER, URLEncoder.encode(peer.name(), UTF_8));
                String cluster = config.get().founding().clusterId();
                if (cluster != null) {
                    options.putHeader(CLUSTER_HEADER, URLEncoder.encode(cluster, UTF_8));
                }
                return client.get()
                        .request(options.setHost(address.socketAddress().host()).setPort(address.port()));
            }
        }
        return Future.failedFuture("its configuration lists no peer there");
    }

    /**
     * An address can pass to another node, or to a twin cluster's, which would serve its own file of the same name. Release
     * 0.4.0 names no recipient, and a cluster that 0.3.0 founded has no ID in its files.
     */
    void requireRecipient(HttpServerRequest request) {
        NodeConfig own = config.get();
        if (differ(request.getHeader(NODE_HEADER), own.name())
                || differ(request.getHeader(CLUSTER_HEADER), own.founding().clusterId())) {
            throw new ReadRefusal(
                    421,
                    "The request reached " + own.name()
                            + ", but is for another node or cluster. Check the peers' addresses.");
        }
    }

    private static boolean differ(@Nullable String header, @Nullable String own) {
        return header != null && own != null && !header.equals(URLEncoder.encode(own, UTF_8));
    }

    private HttpClient newClient() {
        HttpClientOptions options = new HttpClientOptions()
                .setMaxChunkSize(UpstreamBody.MOST_PIECE_BYTES)
                .setKeepAliveTimeout(KEEP_ALIVE_S)
                .setConnectTimeout(CONNECT_TIMEOUT_MS);
        if (tls != null) {
            tls.secure(options);
        }
        return vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(mostToEach));
    }
}
