package dev.tollgate.testbed.wan;

import dev.tollgate.model.Resource;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What is out of order.
 *
 * @param islands groups of sites, each cut off from all the sites outside it
 * @param links directions of links, such as {@code fra>ams}
 */
public record Cuts(List<List<String>> islands, List<String> links) {
    public static final Cuts NONE = new Cuts(List.of(), List.of());

    /** One island: these sites still reach each other, where their own links allow. */
    public static Cuts ofSites(String... sites) {
        return new Cuts(List.of(Stream.of(sites).sorted().distinct().toList()), List.of());
    }

    public static Cuts ofLinks(String... links) {
        return new Cuts(List.of(), List.of(links));
    }

    Cuts plus(Cuts more) {
        return new Cuts(union(islands, more.islands), union(links, more.links));
    }

    Cuts minus(Cuts ended) {
        return new Cuts(difference(islands, ended.islands), difference(links, ended.links));
    }

    Cuts within(Set<String> sites, Set<String> knownLinks) {
        return new Cuts(
                islands.stream().filter(sites::containsAll).toList(),
                links.stream().filter(knownLinks::contains).toList());
    }

    boolean block(String from, String to) {
        return islands.stream().anyMatch(island -> island.contains(from) != island.contains(to))
                || links.contains(Resource.linkName(from, to));
    }

    private static <T> List<T> union(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }

    private static <T> List<T> difference(List<T> some, List<T> ended) {
        return some.stream().filter(cut -> !ended.contains(cut)).toList();
    }
}
