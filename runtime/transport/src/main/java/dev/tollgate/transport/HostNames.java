package dev.tollgate.transport;

import io.vertx.core.dns.AddressResolverOptions;
import java.security.Security;
import java.util.concurrent.TimeUnit;

/** A node may come back under its name at a new address, as a pod does. So no answer about a name is kept for long. */
public final class HostNames {
    /** Names are looked up only to dial, so this costs little. */
    private static final int KEPT_S = 1;

    private HostNames() {}

    /** Raft dials through the JDK, which keeps an answer for 30 s. It reads this setting once, at its first look-up. */
    public static void followChanges() {
        Security.setProperty("networkaddress.cache.ttl", String.valueOf(KEPT_S));
        Security.setProperty("networkaddress.cache.negative.ttl", String.valueOf(KEPT_S));
    }

    /** By default Vert.x reads the hosts file once, and keeps a DNS answer for however long its server allows. */
    static AddressResolverOptions forVertx() {
        return new AddressResolverOptions()
                .setHostsPath(System.getProperty("jdk.net.hosts.file")) // The JDK obeys it too.
                .setHostsRefreshPeriodUnit(TimeUnit.SECONDS)
                .setHostsRefreshPeriod(KEPT_S)
                .setCacheMaxTimeToLive(KEPT_S);
    }
}
