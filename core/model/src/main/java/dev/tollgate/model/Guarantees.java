package dev.tollgate.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guaranteed cores, as resources. A site with guarantees is divided into one pool for each such tenant, and a shared
 * pool of the rest. Every core that is reserved there also comes out of a pool, so no tenant can reach another's.
 */
public final class Guarantees {
    private static final String SHARED = "shared:";
    private static final String GUARANTEED = "guaranteed:";

    /** A leader goes through every resource at each commit and sweep, and one that is removed keeps its index. */
    private static final int MOST = 20_000;

    private Guarantees() {}

    public static String sharedPool(String site) {
        return SHARED + site;
    }

    public static String ownPool(String site, String tenant) {
        return GUARANTEED + site + ":" + tenant;
    }

    /** Whether a pool is its site's shared one. One that has moved keeps its name, behind a version and a slash. */
    public static boolean isShared(String pool) {
        return pool.startsWith(SHARED, pool.startsWith("v") ? pool.indexOf('/') + 1 : 0);
    }

    /** Of a pool that is not the shared one. */
    public static String tenantOf(String pool) {
        return pool.substring(pool.indexOf(':', pool.indexOf(':') + 1) + 1);
    }

    /** Null if the name is not a pool's. */
    static @Nullable String siteOf(String resource) {
        if (resource.startsWith(GUARANTEED)) {
            return resource.substring(GUARANTEED.length(), resource.indexOf(':', GUARANTEED.length()));
        }
        return resource.startsWith(SHARED) ? resource.substring(SHARED.length()) : null;
    }

    /** Throws an {@link InvalidInputException} if the resources have gained guarantees, and have too many. */
    static void checkCount(List<String> resources, List<String> before) {
        long count = countIn(resources);
        if (count > Math.max(MOST, countIn(before))) {
            throw new InvalidInputException(
                    "tenants",
                    "make " + count + " guarantees, counting those of earlier versions, and a cluster can have " + MOST
                            + ". Give guaranteed_cores to fewer tenants, or at fewer sites.");
        }
    }

    private static long countIn(List<String> resources) {
        return resources.stream()
                .filter(name -> name.startsWith(GUARANTEED))
                .distinct()
                .count();
    }

    /** Throws an {@link InvalidInputException} if a site is unknown, or is promised more cores than it has. */
    static void check(List<Site> sites, List<TenantLimit> tenants) {
        Map<String, Long> left = new HashMap<>();
        sites.forEach(site -> left.put(site.name(), 1000L * site.servers() * site.coresPerServer()));
        for (int i = 0; i < tenants.size(); i++) {
            int index = i;
            tenants.get(i).guaranteedCores().forEach((site, cores) -> {
                if (!left.containsKey(site)) {
                    throw Require.unknownSite(fieldOf(index), site, sites);
                }
                if (left.merge(site, -Math.round(cores * 1e3), Long::sum) < 0) {
                    throw new InvalidInputException(
                            fieldOf(index) + "." + site,
                            "takes the guarantees there past the site's cores. Lower them, or add servers.");
                }
            });
        }
    }

    private static String fieldOf(int tenant) {
        return "tenants[" + tenant + "].guaranteed_cores";
    }
}
