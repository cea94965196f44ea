package dev.tollgate.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A guarantee is no use if the tenant's relatives can fill an ancestor's {@code max_cores}. So as much of that quota is
 * kept for the tenant as it has guaranteed cores at all sites, and all else under the ancestor shares the rest. Each part
 * is a quota of its own, in millicores.
 */
public final class KeptCores {
    private static final String KEPT = "kept-cores:";
    private static final String REST = "unkept-cores:";

    private KeptCores() {}

    /** What is kept for the tenant and those under it, in the quotas of all its ancestors. */
    public static String keptFor(String tenant) {
        return KEPT + tenant;
    }

    /** The tenant's {@code max_cores}, less what is kept for those under it. */
    public static String restOf(String tenant) {
        return REST + tenant;
    }

    public static boolean isKept(String resource) {
        return startsWith(resource, KEPT);
    }

    public static boolean isRest(String resource) {
        return startsWith(resource, REST);
    }

    /** The capacities, by the resources' names. */
    static Map<String, Long> quotas(List<TenantLimit> tenants, TenantTree tree) {
        Map<String, Long> quotas = new LinkedHashMap<>();
        for (TenantLimit limit : tenants) {
            long kept = mayNeedAny(limit) ? guaranteed(limit) : 0;
            String keptName = kept > 0 ? keptFor(limit.name()) : "";
            for (Tenant above = tree.of(limit.name()).parent(); kept > 0 && above != null; above = above.parent()) {
                Double most = above.rules().maxCores();
                if (most != null) {
                    quotas.put(keptName, kept);
                    String rest = restOf(above.name());
                    quotas.put(rest, Math.max(0, quotas.getOrDefault(rest, Math.round(most * 1e3)) - kept));
                }
            }
        }
        return quotas;
    }

    private static boolean mayNeedAny(TenantLimit limit) {
        return limit.parent() != null && !limit.guaranteedCores().isEmpty();
    }

    private static long guaranteed(TenantLimit limit) {
        double cores = limit.guaranteedCores().values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        return Math.round(1e3 * Math.min(cores, limit.maxCores() == null ? 1e12 : limit.maxCores()));
    }

    /** One that has moved keeps its name, behind a version and a slash. */
    private static boolean startsWith(String resource, String prefix) {
        return resource.startsWith(prefix, resource.startsWith("v") ? resource.indexOf('/') + 1 : 0);
    }
}
