package dev.tollgate.transport;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Offers the latest certificate. Each has its own alias, so a handshake never mixes an old key with a new chain. */
final class CurrentKey extends X509ExtendedKeyManager {
    private final Supplier<Tls.Material> latest;
    private final Map<String, Tls.Material> byAlias = new ConcurrentHashMap<>();
    private final int handshakesPerSecond;
    private final LongSupplier millis;
    private long second;
    private int handshakes;

    CurrentKey(Supplier<Tls.Material> latest, int handshakesPerSecond, LongSupplier millis) {
        this.millis = millis;
        this.latest = latest;
        this.handshakesPerSecond = handshakesPerSecond;
    }

    private synchronized boolean withinRate() {
        long now = millis.getAsLong() / 1000;
        handshakes = now == second ? handshakes + 1 : 1;
        second = now;
        return handshakes <= handshakesPerSecond;
    }

    private @Nullable String alias(String... keyTypes) {
        Tls.Material material = latest.get();
        String alias = Integer.toHexString(Arrays.hashCode(material.chain()));
        byAlias.put(alias, material);
        return Arrays.asList(keyTypes).contains(material.key().getAlgorithm()) ? alias : null;
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        String alias = alias(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        return getClientAliases(keyType, issuers);
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return alias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return alias(keyType);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return alias(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        String alias = alias(keyType);
        return alias != null && withinRate() ? alias : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return byAlias.getOrDefault(alias, latest.get()).chain();
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return byAlias.getOrDefault(alias, latest.get()).key();
    }
}
