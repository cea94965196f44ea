package dev.tollgate.placement.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideQueriesTest {
    private static final int SITES = 100;
    private static final double SLACK = 1.2;
    private static final double GB_PER_GBPS = 60 / 8.0;

    /** Each input is given a site next to its data, and the estate has a fifth more than that placement takes. */
    @Test
    void aQueryOfManyInputsThatFitsIsPlaced() {
        Random random = new Random(1);
        int refused = 0;
        for (int turn = 0; turn < 80; turn++) {
            double[] cores = new double[SITES];
            double[][] gb = new double[SITES][2];
            List<Input> inputs = new ArrayList<>();
            for (int input = 0; input < Query.MAX_INPUTS; input++) {
                int copy = random.nextInt(SITES);
                int link = random.nextInt(2);
                Input one = new Input(
                        "",
                        List.of("s" + copy),
                        1 + random.nextInt(50),
                        5 + random.nextInt(50),
                        0,
                        random.nextBoolean(),
                        null,
                        null);
                cores[neighbour(copy, link)] += one.cores();
                gb[copy][link] += one.gb();
                inputs.add(one);
            }
            List<Link> links = new ArrayList<>();
            for (int site = 0; site < SITES; site++) {
                for (int link = 0; link < 2; link++) {
                    double gbps = SLACK * gb[site][link] / GB_PER_GBPS;
                    links.add(new Link("s" + site, "s" + neighbour(site, link), gbps, 0.02, 5));
                }
            }
            List<Site> sites = IntStream.range(0, SITES)
                    .mapToObj(site -> new Site("s" + site, "r", (int) Math.ceil(SLACK * cores[site]), 1))
                    .toList();
            Estate estate = Estate.of(new Topology(sites, links));
            Verdict verdict = new FlowPlanner(estate, Bill.UNWEIGHTED)
                    .plan(Query.of("q", 60, inputs), 1, new TestCapacity(estate));
            refused += verdict instanceof Verdict.Refuse ? 1 : 0;
            if (verdict instanceof Verdict.Place place) {
                assertSound(estate, inputs, place.admission().placement());
            }
        }
        assertThat(refused).as("of 80 queries that fit, those refused").isZero();
    }

    private static void assertSound(Estate estate, List<Input> inputs, Placement placement) {
        double[] shares = new double[inputs.size()];
        Map<Integer, String> sites = new HashMap<>();
        Map<String, Double> taken = new HashMap<>();
        for (Placement.Part part : placement.parts()) {
            Input input = inputs.get(part.input());
            shares[part.input()] += part.share();
            assertThat(part.route()).startsWith(input.sites().get(0)).endsWith(part.site());
            if (!input.splittable()) {
                assertThat(sites.computeIfAbsent(part.input(), first -> part.site()))
                        .isEqualTo(part.site());
            }
            taken.merge(part.site(), part.share() * input.cores() * 1e3, Double::sum);
            for (int hop = 1; hop < part.route().size(); hop++) {
                String link = Resource.linkName(
                        part.route().get(hop - 1), part.route().get(hop));
                taken.merge(link, part.share() * input.gb() / GB_PER_GBPS * 1e6, Double::sum);
            }
        }
        assertThat(DoubleStream.of(shares)).allMatch(share -> Math.abs(share - 1) < 1e-9);
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource resource = estate.resource(index);
            assertThat(taken.getOrDefault(resource.name(), 0.0)).isLessThan(resource.capacity() + 1.0);
        }
    }

    private static int neighbour(int site, int link) {
        return (site + (link == 0 ? 1 : 10)) % SITES;
    }
}
