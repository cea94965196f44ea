package dev.tollgate.testbed.wan;

import java.net.InetSocketAddress;
import java.net.URI;

/** Addresses of the form {@code host:port}. */
public final class WanAddresses {
    private WanAddresses() {}

    public static InetSocketAddress parse(String address) {
        URI uri = URI.create("tcp://" + address);
        return new InetSocketAddress(uri.getHost(), uri.getPort());
    }
}
