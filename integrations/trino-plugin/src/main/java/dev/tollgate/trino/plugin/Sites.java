package dev.tollgate.trino.plugin;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Some sites, or all of them if {@code names} is null. */
public record Sites(@Nullable Set<String> names) {
    public static final Sites ALL = new Sites(null);
    public static final Sites NONE = new Sites(Set.of());

    /** Null stands for all, as in a catalog. */
    public static Sites of(@Nullable Collection<String> names) {
        return names == null ? ALL : new Sites(Set.copyOf(names));
    }

    /** Reads what {@link #toString} writes. */
    static Sites parse(String text) {
        if (text.equals("*")) {
            return ALL;
        }
        String list = text.substring(1, text.length() - 1);
        return list.isEmpty() ? NONE : of(List.of(list.split(",", -1)));
    }

    public boolean contains(String site) {
        return names == null || names.contains(site);
    }

    boolean containsAll(Sites other) {
        return names == null || (other.names != null && names.containsAll(other.names));
    }

    public Sites intersection(Sites other) {
        return names == null ? other : of(names.stream().filter(other::contains).toList());
    }

    public Sites union(Sites other) {
        if (names == null || other.names == null) {
            return ALL;
        }
        Set<String> both = new TreeSet<>(names);
        both.addAll(other.names);
        return of(both);
    }

    @Override
    public String toString() {
        return names == null ? "*" : "[" + String.join(",", new TreeSet<>(names)) + "]";
    }
}
