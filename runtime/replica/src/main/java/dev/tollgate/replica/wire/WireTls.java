package dev.tollgate.replica.wire;

import dev.tollgate.transport.OpenConnections;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;

/** TLS for both ends of wires. Each wire is listed in {@code connections}, so that a revocation ends it. */
public record WireTls(SslContext server, SslContext client, OpenConnections connections) {
    Cipher toAccept() {
        return new Cipher(server.newEngine(ByteBufAllocator.DEFAULT), connections);
    }

    /** The other end's certificate must name that host. */
    Cipher toDial(InetSocketAddress address) {
        SSLEngine engine = client.newEngine(ByteBufAllocator.DEFAULT, address.getHostString(), address.getPort());
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return new Cipher(engine, connections);
    }
}
