package dev.tollgate.transport;

import dev.tollgate.model.InvalidInputException;
import io.netty.util.NetUtil;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** A {@code host:port}. An IPv6 host is written in brackets. */
public record Address(String host, int port) {
    public static Address parse(String text) {
        return parse("address", text);
    }

    public static Address parse(String field, @Nullable String text) {
        HostAndPort parsed = text == null ? null : HostAndPort.parseAuthority(text, -1);
        if (parsed == null || parsed.port() < 1 || parsed.host().isEmpty()) {
            throw new InvalidInputException(
                    field,
                    (text == null ? "is required" : "is '" + text + "'") + ". Give host:port, such as 127.0.0.1:7001.");
        }
        return new Address(parsed.host(), parsed.port());
    }

    /** It looks no name up, since whoever answers for a name could point it anywhere. */
    public static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    public SocketAddress socketAddress() {
        return SocketAddress.inetSocketAddress(port, host.replace("[", "").replace("]", ""));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
