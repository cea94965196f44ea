package dev.tollgate.placement.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideQueriesTest {
    private static final int SITES = 100;
    private static final double SLACK = 1.2;
    private static final double GB_PER_GBPS = 60 / 8.0;

    /** Each input is given a site next to its data, and the estate has a fifth more than that placement takes. */
    @Test
    @KnownBug("J19")
    void aQueryOfManyInputsThatFitsIsPlaced() {
        Random random = new Random(1);
        int refused = 0;
        for (int turn = 0; turn < 20; turn++) {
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
        }
        assertThat(refused).as("of 20 queries that fit, those refused").isZero();
    }

    private static int neighbour(int site, int link) {
        return (site + (link == 0 ? 1 : 10)) % SITES;
    }
}
