package dev.tollgate.transport;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.formats.Revocations;
import dev.tollgate.transport.NodeConfig.Peer;
import io.netty.util.NetUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Tells which node a certificate stands for: one at a host that it names, and of its own name if it bears a node's. */
public final class NodeCertificates {
    /** The names that {@code configure} gives. */
    public static final String NODE_NAME = ".+-(?:replica|standby|agent|worker|relay)-[0-9]+|driver";

    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    private NodeCertificates() {}

    static boolean bearsANodesName(X509Certificate certificate) {
        return name(certificate).matches(NODE_NAME);
    }

    static String name(X509Certificate certificate) {
        return Revocations.nameOf(certificate);
    }

    static void checkIsOneOf(X509Certificate certificate, Collection<Peer> peers) throws CertificateException {
        String name = name(certificate);
        List<String> hosts = new ArrayList<>(List.of(name));
        for (List<?> entry : requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
            if (entry.get(0).equals(DNS_NAME) || entry.get(0).equals(IP_ADDRESS)) {
                hosts.add((String) entry.get(1));
            }
        }
        boolean named = bearsANodesName(certificate);
        if (peers.stream().noneMatch(peer -> (!named || peer.name().equals(name)) && isAtOneOf(peer, hosts))) {
            throw new CertificateException("no peer that may call this port has the certificate of " + hosts);
        }
    }

    private static boolean isAtOneOf(Peer peer, List<String> hosts) {
        return Stream.of(peer.mesh(), peer.raft(), peer.meshOverLink(), peer.bulk())
                .filter(Objects::nonNull)
                .map(address -> Address.parse(address).host())
                .anyMatch(host -> hosts.stream().anyMatch(certified -> covers(certified, host)));
    }

    private static boolean covers(String certified, String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        if (address != null) {
            return Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(certified));
        }
        return certified.equalsIgnoreCase(host) || certified.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
    }
}
