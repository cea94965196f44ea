package dev.tollgate.analysis.workload;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The built-in estate, and synthetic ones of any size. */
public final class Estates {
    /** How sites are joined, inside a region and between regions. */
    public enum Graph {
        /** Rings with chords, and several gateways in each region. */
        MESH,
        /** Each site hangs on its region's hub, and the hubs are all joined. */
        HUBS,
        /** Plain rings, so routes are long and there are few of them. */
        RINGS
    }

    /**
     * A synthetic estate.
     *
     * @param servers at the median site
     * @param inequality the sigma of the log-normal law of site sizes; 0 makes them equal
     * @param usdScale multiplies every link's price
     */
    public record Plan(Graph graph, int sites, int servers, double inequality, double usdScale) {
        public Plan {
            if (sites < 1 || sites > Topology.MAX_SITES) {
                throw new InvalidInputException(
                        "sites", "is " + sites + ". Give a number from 1 to " + Topology.MAX_SITES + ".");
            }
        }

        Plan withSites(int other) {
            return new Plan(graph, other, servers, inequality, usdScale);
        }
    }

    static final int USUAL_SERVERS = 300;

    private final Plan plan;
    private final Dice dice;
    private final List<List<Site>> regions = new ArrayList<>();
    private final Map<String, Link> links = new LinkedHashMap<>();

    private Estates(Plan plan, long seed) {
        this.plan = plan;
        dice = new Dice(seed);
    }

    /** Twelve sites of 9,600 cores on three continents, with 21 links. */
    public static Topology builtIn() {
        try (InputStream json = requireNonNull(Estates.class.getResourceAsStream("twelve-sites.json"))) {
            return Json.parse(json.readAllBytes(), Topology.class);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** A well-meshed estate of equal sites, in about as many regions as each has sites. */
    public static Topology synthetic(int sites, long seed) {
        return synthetic(equalMesh(sites), seed);
    }

    public static Topology synthetic(Plan plan, long seed) {
        return new Estates(plan, seed).build();
    }

    static Plan equalMesh(int sites) {
        return new Plan(Graph.MESH, sites, USUAL_SERVERS, 0, 1);
    }

    private Topology build() {
        int regionCount = (int) Math.sqrt(plan.sites());
        for (int region = 0; region < regionCount; region++) {
            int size = (plan.sites() + regionCount - 1 - region) / regionCount;
            regions.add(region("r" + region, size));
        }
        regions.forEach(this::joinInside);
        for (int region = 0; region < regionCount; region++) {
            joinOutward(region);
        }
        return new Topology(regions.stream().flatMap(List::stream).toList(), List.copyOf(links.values()));
    }

    private List<Site> region(String name, int size) {
        List<Site> sites = new ArrayList<>();
        for (int site = 0; site < size; site++) {
            int servers = (int) Math.max(1, Math.round(plan.servers() * dice.logNormal(plan.inequality())));
            sites.add(new Site(name + "s" + site, name, servers, 32));
        }
        return sites;
    }

    private void joinInside(List<Site> sites) {
        for (int i = 0; i < sites.size(); i++) {
            int next = plan.graph() == Graph.HUBS ? 0 : (i + 1) % sites.size();
            joinNear(sites.get(i), sites.get(next));
            if (plan.graph() == Graph.MESH) {
                joinNear(sites.get(i), sites.get((i + 3) % sites.size()));
            }
        }
    }

    private void joinOutward(int region) {
        int reach = switch (plan.graph()) {
            case MESH -> Math.min(4, regions.size() / 2);
            case HUBS -> regions.size() / 2;
            case RINGS -> 1;
        };
        List<Site> here = regions.get(region);
        for (int step = 1; step <= reach; step++) {
            List<Site> there = regions.get((region + step) % regions.size());
            if (plan.graph() == Graph.HUBS) {
                joinFar(here.get(0), there.get(0), step);
            } else {
                for (int cable = 0; cable < (step <= 2 ? 2 : 1); cable++) {
                    joinFar(dice.oneOf(here), dice.oneOf(there), step);
                }
            }
        }
    }

    private void joinNear(Site a, Site b) {
        join(a, b, dice.chance(0.5) ? 25 : 40, dice.chance(0.2) ? 0.01 : 0.02, 6 + dice.below(25));
    }

    private void joinFar(Site a, Site b, int step) {
        double gbps = (dice.chance(0.5) ? 10 : 20) * (plan.graph() == Graph.HUBS ? 2 : 1);
        join(a, b, gbps, dice.chance(0.5) ? 0.05 : 0.09, Math.min(200, 30 + 25 * step));
    }

    private void join(Site a, Site b, double usualGbps, double usdPerGb, double rttMs) {
        if (!a.equals(b) && !links.containsKey(b.name() + ">" + a.name())) {
            double gbps = usualGbps * Math.sqrt((double) a.servers() * b.servers()) / USUAL_SERVERS;
            double rounded = Math.max(1, Math.round(gbps * 10)) / 10.0;
            links.putIfAbsent(
                    a.name() + ">" + b.name(),
                    new Link(a.name(), b.name(), rounded, usdPerGb * plan.usdScale(), rttMs));
        }
    }
}
