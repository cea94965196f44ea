package dev.tollgate.deploy;

import dev.tollgate.deploy.layout.Member;

/**
 * Where a node runs.
 *
 * @param port its HTTP port. The next is for the mesh, and the one after it for Raft or a worker's streams.
 */
public record Seat(Member member, String host, int port) {
    static final int PORTS = 3;

    public String name() {
        return member.name();
    }

    String http() {
        return httpAt(host);
    }

    String httpAt(String address) {
        return join(address, port);
    }

    String meshAt(String address) {
        return join(address, port + 1);
    }

    String thirdAt(String address) {
        return join(address, port + 2);
    }

    private static String join(String address, int port) {
        return (address.contains(":") ? "[" + address + "]" : address) + ":" + port;
    }
}
