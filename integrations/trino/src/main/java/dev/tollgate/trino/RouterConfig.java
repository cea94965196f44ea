package dev.tollgate.trino;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Require;
import dev.tollgate.transport.Address;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The router's file. Its paths count from the file's folder.
 *
 * @param gateway null if the router is not to ask it which clusters are switched on
 * @param site where the router is, which makes the nearest cell its queries' home; null for a cell near each query
 * @param sharedSpooling whether any cluster can serve any other's spooled segments. Clients may then fetch large results
 *     from the store, and not through the coordinator. It is off by default, since a segment's address names no cluster,
 *     and a wrong one cannot read it. Turn it on if all clusters share a spooling store and key. See journal/trino.md.
 */
public record RouterConfig(
        Address listen,
        Security security,
        String catalog,
        List<Cluster> clusters,
        @Nullable Gateway gateway,
        List<UserMapping> userMapping,
        ResidencyConfig residency,
        @Nullable String site,
        double durationS,
        double coresPerGb,
        double minCores,
        double maxCores,
        double maxWaitS,
        double leaseS,
        double startTimeoutS,
        boolean sharedSpooling,
        @Nullable String sizesFile) {
    /** Nothing stops a query while no router runs. So a lease covers the example's query.max-run-time of 4 h, and a late start. */
    static final double DEFAULT_LEASE_S = 15_300;

    static final double LEAST_LEASE_S = 10;

    /** Where the gateway lists its clusters. */
    public record Gateway(URI url, @Nullable String authority) {
        public Gateway {
            checkUrl(url);
        }
    }

    /** Every caller must show a certificate from the authority. */
    public record Security(String authority, String certificate, String key) {
        public Security {
            Require.present("authority", authority);
            Require.present("certificate", certificate);
            Require.present("key", key);
        }
    }

    /** A site's coordinator, and how the router signs in there to list and kill queries. */
    public record Cluster(
            String site,
            URI url,
            String user,
            @Nullable String passwordFile,
            @Nullable String authority) {
        public Cluster {
            Require.name("site", site);
            user = requireNonNullElse(user, "tollgate");
            checkUrl(url);
            if (passwordFile != null && url.getScheme().equals("http")) {
                throw new InvalidInputException("url", "would send the password unencrypted. Use https.");
            }
        }
    }

    public RouterConfig {
        clusters = Require.entries("clusters", clusters, 1, 1000);
        if (clusters.stream().map(Cluster::site).distinct().count() < clusters.size()) {
            throw new InvalidInputException("clusters", "names a site twice. Give each site one cluster.");
        }
        userMapping = Require.entries("user_mapping", userMapping, 0, 1000);
        if (site != null) {
            Require.name("site", site);
        }
        Require.between("duration_s", durationS, 1, 86_400);
        Require.between("cores_per_gb", coresPerGb, 0, 1e6);
        Require.between("min_cores", minCores, 0.001, 1e6);
        Require.between("max_cores", maxCores, minCores, 1e6);
        Require.between("max_wait_s", maxWaitS, 0, 3600);
        Require.between("lease_s", leaseS, LEAST_LEASE_S, Query.MAX_LEASE_S);
        Require.between("start_timeout_s", startTimeoutS, 1, 86_400);
    }

    Duration startTimeout() {
        return Duration.ofMillis((long) (startTimeoutS * 1000));
    }

    private static void checkUrl(URI url) {
        String scheme = String.valueOf(Require.present("url", url).getScheme());
        if (!scheme.matches("https?") || url.getHost() == null || url.getUserInfo() != null) {
            throw new InvalidInputException("url", "is not a server's address. Write https://HOST:PORT.");
        }
    }

    @JsonCreator
    static RouterConfig withDefaults(
            @Nullable String listen,
            @Nullable Security security,
            @Nullable String catalog,
            @Nullable List<Cluster> clusters,
            @Nullable Gateway gateway,
            @Nullable List<UserMapping> userMapping,
            @Nullable ResidencyConfig residency,
            @Nullable String site,
            @Nullable Double durationS,
            @Nullable Double coresPerGb,
            @Nullable Double minCores,
            @Nullable Double maxCores,
            @Nullable Double maxWaitS,
            @Nullable Double leaseS,
            @Nullable Double startTimeoutS,
            @Nullable Boolean sharedSpooling,
            @Nullable String sizesFile) {
        return new RouterConfig(
                Address.parse("listen", listen),
                Require.present("security", security),
                Require.present("catalog", catalog),
                Require.present("clusters", clusters),
                gateway,
                requireNonNullElse(userMapping, List.of()),
                requireNonNullElse(residency, ResidencyConfig.NONE),
                site,
                requireNonNullElse(durationS, 60.0),
                requireNonNullElse(coresPerGb, 0.2),
                requireNonNullElse(minCores, 0.1),
                requireNonNullElse(maxCores, 64.0),
                requireNonNullElse(maxWaitS, 0.0),
                requireNonNullElse(leaseS, DEFAULT_LEASE_S),
                // By default Trino lets a client start its query up to 5 minutes after posting it.
                requireNonNullElse(startTimeoutS, 330.0),
                requireNonNullElse(sharedSpooling, false),
                sizesFile);
    }
}
