package dev.tollgate.relay.hop;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connections to the nodes at the far ends of this site's links. */
final class Neighbours {
    private static final int CONNECT_TIMEOUT_MS = 5000;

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
                return client.get()
                        .request(options.setHost(address.socketAddress().host()).setPort(address.port()));
            }
        }
        return Future.failedFuture("its configuration lists no peer there");
    }

    private HttpClient newClient() {
        HttpClientOptions options = new HttpClientOptions()
                .setMaxChunkSize(UpstreamBody.MOST_PIECE_BYTES)
                .setConnectTimeout(CONNECT_TIMEOUT_MS);
        if (tls != null) {
            tls.secure(options);
        }
        return vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(mostToEach));
    }
}
