package dev.tollgate.transport;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import org.jspecify.annotations.Nullable;

/** A mesh's client, and the version of the TLS files that it began with. Vert.x closes a client's connections once it is garbage. */
record Dialler(NetClient client, Tls.@Nullable Material material) {
    static Dialler of(Vertx vertx, @Nullable Tls tls) {
        NetClientOptions options = new NetClientOptions().setConnectTimeout((int) Connection.DEAD_MS);
        if (tls != null) {
            tls.secure(options.setHostnameVerificationAlgorithm("HTTPS"), OpenConnections.Kind.REPLACEABLE);
        }
        return new Dialler(vertx.createNetClient(options), tls == null ? null : tls.material());
    }

    /** Whether the node's own certificate is still the one that this client began with. */
    boolean showsCertificateOf(Tls tls) {
        return material != null && material.chain()[0].equals(tls.material().chain()[0]);
    }
}
