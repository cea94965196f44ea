package dev.tollgate.model;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What sites have besides cores, such as memory or GPUs: the names, the checks and the units. Users give amounts in any
 * unit that they like, and the ledger counts thousandths of it.
 */
public final class NamedResources {
    public static final int MOST = 8;

    /** Thousandths in one unit. */
    public static final long UNIT = 1000;

    /** The one name with a meaning: workers hold a part to it, and imports fill it in. */
    public static final String MEMORY_GB = "memory_gb";

    static final double MOST_OFFERED = 1e12;
    static final double MOST_ASKED = 1e9;

    private static final String QUOTA_PREFIX = "resources.";

    private NamedResources() {}

    /** As in {@code fra/memory_gb}. */
    public static String at(String site, String name) {
        return site + "/" + name;
    }

    /** As in {@code resources.gpus:ml}. */
    public static String quotaName(String name, String tenant) {
        return QUOTA_PREFIX + name + ":" + tenant;
    }

    /**
     * The name of what a {@link Resource} counts, if it is a site's stock of a named resource or a quota on one. Null for any
     * other. The resource must not be one that a move has closed.
     */
    public static @Nullable String nameIn(String resource) {
        int colon = resource.indexOf(':');
        if (colon >= 0) {
            return resource.startsWith(QUOTA_PREFIX) ? resource.substring(QUOTA_PREFIX.length(), colon) : null;
        }
        int slash = resource.indexOf('/');
        return slash < 0 ? null : resource.substring(slash + 1);
    }

    /** Rounded up, so that nothing is had for free. */
    public static long thousandthsAsked(double amount) {
        return Amounts.roundedUp(amount * UNIT);
    }

    /** What all of the query's inputs ask for, wherever they run. It is what counts against a quota. */
    public static long thousandthsAsked(Query query, String name) {
        long sum = 0;
        for (Input input : query.inputs()) {
            sum += thousandthsAsked(input.resources().getOrDefault(name, 0.0));
        }
        return sum;
    }

    public static boolean areAskedBy(Query query) {
        for (Input input : query.inputs()) {
            if (!input.resources().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    static long thousandthsOffered(double amount) {
        return Math.round(amount * UNIT);
    }

    /** Those that any of the sites has, in alphabetical order. */
    static List<String> namesAt(List<Site> sites) {
        Set<String> names = new TreeSet<>();
        sites.forEach(site -> names.addAll(site.resources().keySet()));
        return List.copyOf(names);
    }

    /** Sorted by name, so that equal amounts are stored alike. */
    static Map<String, Double> checked(String field, @Nullable Map<String, Double> amounts, double most) {
        return checked(field, amounts, most, true);
    }

    private static Map<String, Double> checked(
            String field, @Nullable Map<String, Double> amounts, double most, boolean keepsZeros) {
        if (amounts == null || amounts.isEmpty()) {
            return Map.of();
        }
        if (amounts.size() > MOST) {
            throw new InvalidInputException(field, "has " + amounts.size() + " entries. Give at most " + MOST + ".");
        }
        if (amounts instanceof SmallMap<Double> small && areAllAboveZero(field, small, most)) {
            return SmallMap.sorted(amounts);
        }
        Map<String, Double> sorted = new TreeMap<>();
        amounts.forEach((name, amount) -> {
            String entry = field + "." + Require.name(field, name);
            sorted.put(name, Require.between(entry, Require.present(entry, amount), 0, most));
        });
        sorted.values().removeIf(amount -> amount == 0 && !keepsZeros);
        return SmallMap.of(sorted.keySet(), sorted.values());
    }

    /** Every node checks each input of each query, so the usual case makes no copy and no field's name. */
    private static boolean areAllAboveZero(String field, SmallMap<Double> amounts, double most) {
        for (int index = 0; index < amounts.size(); index++) {
            Require.name(field, amounts.nameAt(index));
            double amount = amounts.valueAt(index);
            if (!(amount > 0 && amount <= most)) {
                return false;
            }
        }
        return true;
    }

    /** Checked, and without the amounts of 0, which ask for nothing. */
    static Map<String, Double> asked(@Nullable Map<String, Double> amounts) {
        return checked("resources", amounts, MOST_ASKED, false);
    }

    /** Throws an {@link InvalidInputException} unless the parts of a topology agree on its named resources. */
    static void check(List<Site> sites, List<String> whole, List<TenantLimit> tenants) {
        List<String> names = namesAt(sites);
        if (names.size() > MOST) {
            throw new InvalidInputException(
                    "sites", "name " + names.size() + " different resources. Use at most " + MOST + " names in all.");
        }
        whole.forEach(name -> requireKnown("whole_resources", name, names));
        for (int i = 0; i < sites.size() && !names.isEmpty(); i++) {
            checkAmounts("sites[" + i + "].resources", sites.get(i).resources(), names, whole);
            // A site that has moved keeps its old entry as v3/fra, which must not be the stock of a site called v3.
            if (names.contains(sites.get(i).name())) {
                throw new InvalidInputException(
                        "sites[" + i + "].name", "is also the name of a resource. Give one of them another name.");
            }
        }
        for (int i = 0; i < tenants.size(); i++) {
            if (!tenants.get(i).maxResources().isEmpty()) {
                checkAmounts("tenants[" + i + "].max_resources", tenants.get(i).maxResources(), names, whole);
            }
        }
    }

    static void checkAmounts(String field, Map<String, Double> amounts, List<String> names, List<String> whole) {
        amounts.forEach((name, amount) -> {
            requireKnown(field + "." + name, name, names);
            if (whole.contains(name) && amount != Math.rint(amount)) {
                throw new InvalidInputException(
                        field + "." + name,
                        "is " + amount + ", but " + name + " is in whole_resources. Give a whole number.");
            }
        });
    }

    private static void requireKnown(String field, String name, List<String> names) {
        if (!names.contains(name)) {
            throw new InvalidInputException(
                    field,
                    "names the resource '" + name + "', which no site has. "
                            + (names.isEmpty()
                                    ? "Add it to a site's resources in the topology."
                                    : "Use one of: " + String.join(", ", names) + "."));
        }
    }
}
