package dev.tollgate.analysis.workload;

import dev.tollgate.analysis.workload.Estates.Graph;
import dev.tollgate.analysis.workload.Estates.Plan;
import dev.tollgate.analysis.workload.Shape.Bursts;
import dev.tollgate.analysis.workload.Shape.Chance;
import dev.tollgate.analysis.workload.Shape.Pace;
import dev.tollgate.analysis.workload.Shape.Reads;
import dev.tollgate.analysis.workload.Shape.Sizes;
import dev.tollgate.analysis.workload.Shape.Tenants;
import dev.tollgate.model.InvalidInputException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shapes that have names. */
public final class Shapes {
    private static final double NEVER = Double.POSITIVE_INFINITY;
    private static final Sizes USUAL_SIZES = new Sizes(false, 1.5, 0.8, 25, 3600);
    private static final Reads USUAL_READS = new Reads(300, 0.35, 0.3, NEVER);
    private static final Tenants HONEST = new Tenants(1, 0, 0, NEVER);

    private static final List<Shape> BASIC = List.of(
            new Shape("calm", "everything fits", null, steady(2000, 120, 0.25), USUAL_SIZES, USUAL_READS, HONEST),
            new Shape(
                    "day",
                    "each region is overloaded in turn",
                    null,
                    steady(2000, 120, 1),
                    USUAL_SIZES,
                    USUAL_READS,
                    HONEST),
            new Shape(
                    "ocean",
                    "the links between continents are the bottleneck",
                    null,
                    steady(2000, 120, 0.7),
                    USUAL_SIZES,
                    new Reads(40, 0.7, 0.7, NEVER),
                    HONEST),
            new Shape(
                    "storm",
                    "150 s of traffic within one second, three times an hour; the hot sites move",
                    null,
                    new Pace(2000, 120, 0.95, 0.5, 7200, List.of(new Bursts(600, 1200, 150, 1, Chance.NONE))),
                    USUAL_SIZES,
                    new Reads(300, 0.35, 0.3, 1500),
                    HONEST),
            new Shape(
                    "tail",
                    "durations from under a second to an hour, uneven values, biased estimates",
                    null,
                    steady(2000, 120, 1.2),
                    new Sizes(false, 2.6, 2.1, 3, 3600),
                    USUAL_READS,
                    new Tenants(1, 0.6, 0.45, NEVER)),
            new Shape(
                    "wide",
                    "like day, on 100 sites",
                    Estates.equalMesh(100),
                    steady(16_000, 20, 1),
                    USUAL_SIZES,
                    USUAL_READS,
                    HONEST));

    private static final List<Shape> VARIED = List.of(
            new Shape(
                    "hubs",
                    "20 very unequal sites, each on one link to its region's hub",
                    new Plan(Graph.HUBS, 20, 200, 0.9, 1),
                    steady(1500, 90, 0.9),
                    USUAL_SIZES,
                    new Reads(200, 0.35, 0.3, 1800),
                    new Tenants(1, 0.5, 0.2, NEVER)),
            new Shape(
                    "cron",
                    "scheduled jobs: a burst every five minutes, on rings of unequal sites",
                    new Plan(Graph.RINGS, 16, 250, 0.5, 1),
                    new Pace(1200, 90, 0.7, 0.3, 5400, List.of(new Bursts(300, 300, 100, 8, Chance.NONE))),
                    new Sizes(false, 1.8, 1.1, 15, 3600),
                    USUAL_READS,
                    new Tenants(1, 0.5, 0.3, NEVER)),
            new Shape(
                    "pulse",
                    "half of the queries come in the first two seconds of each minute",
                    new Plan(Graph.MESH, 14, 250, 0.5, 1),
                    new Pace(900, 90, 0.42, 0.4, 5400, List.of(new Bursts(60, 60, 60, 2, Chance.NONE))),
                    USUAL_SIZES,
                    USUAL_READS,
                    new Tenants(1, 0.5, 0.3, NEVER)),
            new Shape(
                    "whales",
                    "sizes follow a power law, and values span four decades",
                    new Plan(Graph.MESH, 9, 400, 0.6, 1),
                    steady(1500, 120, 1.3),
                    new Sizes(true, 1.05, 0.7, 4, 3600),
                    USUAL_READS,
                    new Tenants(1, 1.5, 0.3, NEVER)),
            new Shape(
                    "drift",
                    "tenants' estimates are out by up to ten times, and differently every half hour",
                    null,
                    steady(1500, 120, 1.1),
                    USUAL_SIZES,
                    USUAL_READS,
                    new Tenants(1, 0.3, 1.1, 1800)),
            new Shape(
                    "batch",
                    "a day of few, long and large jobs on six small sites",
                    new Plan(Graph.MESH, 6, 60, 0.5, 1),
                    new Pace(20, 1440, 1, 0.6, 86_400, List.of(new Bursts(3600, 3600, 300, 30, Chance.NONE))),
                    new Sizes(false, 1.6, 0.9, 400, 21_600),
                    USUAL_READS,
                    new Tenants(1, 0.7, 0.4, NEVER)),
            new Shape(
                    "blink",
                    "dashboards: 300 queries a second that take about two, on nearly free links",
                    new Plan(Graph.MESH, 12, 100, 0.4, 0.02),
                    new Pace(18_000, 10, 1.05, 0.5, 600, List.of()),
                    new Sizes(false, 1.5, 0.8, 2, 600),
                    USUAL_READS,
                    HONEST),
            new Shape(
                    "dear",
                    "links cost 30 times as much, and values are in the hundreds",
                    new Plan(Graph.RINGS, 12, 300, 0.3, 30),
                    steady(1200, 90, 0.95),
                    USUAL_SIZES,
                    new Reads(150, 0.4, 0.4, NEVER),
                    new Tenants(200, 1, 0.2, NEVER)),
            new Shape(
                    "flood",
                    "twice as much work as the estate can hold",
                    new Plan(Graph.MESH, 12, 200, 0.5, 5),
                    steady(1500, 60, 2),
                    USUAL_SIZES,
                    USUAL_READS,
                    new Tenants(1, 0.8, 0.3, NEVER)));

    private static final List<Shape> BURSTY = List.of(
            bursty(
                    "gusts",
                    "large bursts at random times, five minutes apart on average",
                    null,
                    0.8,
                    new Bursts(200, 300, 80, 2, new Chance(true, 0, 0.4, false))),
            bursty(
                    "sloppy",
                    "a burst of varying size every five minutes, up to 40 s late",
                    new Plan(Graph.MESH, 12, 250, 0.5, 1),
                    0.75,
                    new Bursts(200, 300, 80, 5, new Chance(false, 40, 0.4, false))),
            bursty(
                    "clocks",
                    "bursts every 1, 5 and 15 minutes, which overlap",
                    new Plan(Graph.RINGS, 12, 250, 0.4, 1),
                    0.65,
                    new Bursts(60, 60, 15, 3, new Chance(false, 1, 0.2, false)),
                    new Bursts(300, 300, 50, 5, new Chance(false, 1, 0.2, false)),
                    new Bursts(900, 900, 100, 10, new Chance(false, 1, 0.2, false))),
            bursty(
                    "raids",
                    "bursts at random times, each from one tenant in one region",
                    null,
                    0.8,
                    new Bursts(200, 200, 30, 4, new Chance(true, 0, 0.5, true))),
            bursty(
                    "surges",
                    "several times the usual rate for 10 to 60 s, at random times",
                    new Plan(Graph.MESH, 14, 250, 0.5, 1),
                    0.75,
                    new Bursts(200, 400, 100, 25, new Chance(true, 0, 0.45, false))));

    private Shapes() {}

    public static List<Shape> all() {
        return Stream.of(BASIC, VARIED, BURSTY).flatMap(List::stream).toList();
    }

    public static List<String> names() {
        return all().stream().map(Shape::name).toList();
    }

    public static Shape named(String name) {
        return all().stream()
                .filter(shape -> shape.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "shape", "is '" + name + "'. Use one of: " + String.join(", ", names()) + "."));
    }

    private static Shape bursty(String name, String about, @Nullable Plan estate, double load, Bursts... bursts) {
        Pace pace = new Pace(1200, 90, load, 0.4, 5400, List.of(bursts));
        return new Shape(name, about, estate, pace, USUAL_SIZES, USUAL_READS, new Tenants(1, 0.5, 0.3, NEVER));
    }

    private static Pace steady(double perMinute, double minutes, double load) {
        return new Pace(perMinute, minutes, load, 0.5, 7200, List.of());
    }
}
