package dev.tollgate.relay;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What one admitted query may read at this site, and what it has read. It reads no clock, and any thread may use it. */
final class Permit {
    private static final double BYTES_PER_KBIT = 125;

    private final String id;
    private final String site;
    private final Placement placement;
    private final double scale;
    private final Map<String, Long> linkBytes = new TreeMap<>();
    private final Map<Choice, Dealt> dealt = new HashMap<>();

    /** One of the routes that an input, or its output, may take. */
    record Choice(int input, boolean output, List<String> sites) {}

    private static final class Dealt {
        long bytes;
        int opening;
    }

    Permit(String id, String site, Placement placement, double scale) {
        this.id = id;
        this.site = site;
        this.placement = placement;
        this.scale = scale;
    }

    Choice chooseForInput(int input) {
        return choose(input, false, part -> part.site().equals(site), Placement.Part::route);
    }

    Choice chooseForOutput(int input, String ranAt) {
        return choose(
                input,
                true,
                part -> part.site().equals(ranAt)
                        && part.resultRoute().get(part.resultRoute().size() - 1).equals(site),
                Placement.Part::resultRoute);
    }

    /** The route that is furthest behind its share. Call {@link #opened} once the read's size is known. */
    private synchronized Choice choose(
            int input, boolean output, Predicate<Placement.Part> ours, Function<Placement.Part, List<String>> way) {
        Map<Choice, Double> shares = placement.parts().stream()
                .filter(part -> part.input() == input && ours.test(part))
                .collect(Collectors.groupingBy(
                        part -> new Choice(input, output, way.apply(part)),
                        Collectors.summingDouble(Placement.Part::share)));
        Choice chosen = shares.entrySet().stream()
                .min(Comparator.<Map.Entry<Choice, Double>>comparingDouble(one ->
                        (dealtTo(one.getKey()).opening + 1.0) * (dealtTo(one.getKey()).bytes + 1.0) / one.getValue()))
                .map(Map.Entry::getKey)
                .orElseThrow(() -> new ReadRefusal(
                        403,
                        "The placement of " + id + " brings no such " + (output ? "output of input " : "input ") + input
                                + " to " + site + ". Read it at a site that the placement names."));
        dealtTo(chosen).opening++;
        return chosen;
    }

    synchronized void opened(Choice choice, long bytes) {
        dealtTo(choice).opening--;
        dealtTo(choice).bytes += bytes;
    }

    private Dealt dealtTo(Choice choice) {
        return dealt.computeIfAbsent(choice, absent -> new Dealt());
    }

    ReadRoute route(Choice choice) {
        List<String> sites = choice.sites;
        List<ReadRoute.Stop> stops = new ArrayList<>();
        for (int stop = 0; stop + 1 < sites.size(); stop++) {
            String link = Resource.linkName(sites.get(stop), sites.get(stop + 1));
            long kbps = placement.reserved().kbps().getOrDefault(link, 0L);
            if (kbps == 0) {
                throw new ReadRefusal(403, id + " has reserved nothing on " + link + ". Give the input its gb.");
            }
            stops.add(new ReadRoute.Stop(sites.get(stop), null, kbps * BYTES_PER_KBIT / scale));
        }
        stops.add(new ReadRoute.Stop(site, null, 0));
        return ReadRoute.of(id, stops);
    }

    synchronized void count(Choice choice, long bytes) {
        for (int stop = 0; stop + 1 < choice.sites.size(); stop++) {
            linkBytes.merge(Resource.linkName(choice.sites.get(stop), choice.sites.get(stop + 1)), bytes, Long::sum);
        }
    }

    synchronized Map<String, Long> linkBytes() {
        return new TreeMap<>(linkBytes);
    }
}
