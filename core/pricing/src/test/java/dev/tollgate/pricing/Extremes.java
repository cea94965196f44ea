package dev.tollgate.pricing;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws valid estates and queries from the whole of each documented range, its ends and the tiniest doubles included. */
final class Extremes {
    private final Random random;
    /** The share of numbers that are not of an ordinary size. */
    private final double oddShare;

    private final int sites;

    Extremes(long seed) {
        random = new Random(seed);
        oddShare = random.nextDouble();
        sites = 1 + random.nextInt(6);
    }

    Topology topology() {
        List<Site> all = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int site = 0; site < sites; site++) {
            all.add(new Site("s" + site, "r" + site % 2, (int) number(0, 10, 1e7), (int) number(0, 32, 1e5)));
            for (int other = 0; other < site; other++) {
                if (chance(0.7)) {
                    links.add(new Link("s" + other, "s" + site, number(0, 10, 1e6), number(0, 0.05, 1e6), 10));
                }
            }
        }
        return new Topology(all, links).withAdmissionUsd(chance(0.3) ? number(1e-6, 10, 1e9) : null);
    }

    Query query(String id) {
        List<Input> inputs = IntStream.rangeClosed(0, random.nextInt(chance(0.02) ? Query.MAX_INPUTS : 4))
                .mapToObj(input -> input())
                .toList();
        return Query.builder(id, number(0.001, 60, 31_536_000), inputs)
                .value(number(0, 1, Query.MAX_VALUE))
                .tenant("t" + random.nextInt(3))
                .resultSite(site())
                .maxUsd(chance(0.15) ? number(0, 1, 1e15) : null)
                .computeSites(maybeSites())
                .singleSite(chance(0.1))
                .build();
    }

    /** Any double at all, as a faulty peer might send. */
    double anything() {
        double[] broken = {Double.NaN, Double.POSITIVE_INFINITY, -1, Double.MAX_VALUE, -Double.MAX_VALUE};
        return chance(0.3) ? broken[random.nextInt(broken.length)] : number(0, 1, 1e300);
    }

    double number(double least, double usual, double most) {
        double number = switch (chance(oddShare) ? random.nextInt(5) : -1) {
            case 0 -> least;
            case 1 -> most;
            case 2 -> Math.pow(10, -324 * random.nextDouble());
            case 3, 4 -> most * Math.pow(1e-20, random.nextDouble());
            default -> usual * Math.exp(random.nextGaussian());
        };
        return Math.max(least, Math.min(most, number));
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    private Input input() {
        return new Input(
                "",
                someSites(),
                number(0, 10, 1e7),
                number(0, 30, 1e9),
                chance(0.5) ? 0 : number(0, 1, 1e7),
                chance(0.6),
                chance(0.25) ? "join" : null,
                maybeSites());
    }

    private @Nullable List<String> maybeSites() {
        return chance(0.1) ? someSites() : null;
    }

    private List<String> someSites() {
        return IntStream.rangeClosed(0, random.nextInt(2))
                .mapToObj(copy -> site())
                .distinct()
                .toList();
    }

    private String site() {
        return "s" + random.nextInt(sites);
    }
}
