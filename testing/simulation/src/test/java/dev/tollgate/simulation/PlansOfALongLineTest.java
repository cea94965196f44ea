package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the plans that four cells make for a burst of patient queries, which all want each other's sites. */
class PlansOfALongLineTest {
    private static final int SITES = 8;
    private long plansLeft;

    @ParameterizedTest
    @CsvSource({"0, 40, 90", "1, 100, 60", "2, 300, 40", "4, 100, 60", "24, 3000, 10"})
    void theyAreFewForEachQuery(long seed, int queries, int mostCores) {
        plansLeft = 200L * queries;
        Random random = new Random(seed);
        List<TraceLine> burst = IntStream.range(0, queries)
                .mapToObj(index -> line(index, mostCores, random))
                .toList();

        long admitted = Replay.run(topology(), burst, ReplayOptions.of(counted()), ReplayObserver.NONE)
                .admitted();

        assertThat(admitted).isGreaterThan(queries / 20);
        assertThat(plansLeft).isPositive();
    }

    private Policy counted() {
        return (estate, cell) -> {
            Pricing pricing = Policies.named(Policies.DEFAULT).start(estate, cell);
            return (Pricing) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Pricing.class}, (proxy, method, arguments) -> {
                        Object result = method.invoke(pricing, arguments);
                        return result instanceof Planner planner ? counted(planner) : result;
                    });
        };
    }

    private Planner counted(Planner planner) {
        return (query, value, room) -> {
            if (--plansLeft <= 0) {
                throw new AssertionError("The cells plan without end.");
            }
            return planner.plan(query, value, room);
        };
    }

    private static TraceLine line(int index, int mostCores, Random random) {
        List<Input> inputs = random.ints(0, SITES).distinct().limit(2).boxed().toList().stream()
                .map(site -> List.of("s" + site))
                .map(site -> new Input("", site, 0, 1 + random.nextInt(mostCores), 0, false, null, site))
                .toList();
        double runsS = 2 + 10 * random.nextDouble();
        return new TraceLine(
                index / 1000.0,
                runsS,
                Query.of("q" + index + "@s" + random.nextInt(SITES), runsS, inputs)
                        .withTenant("t" + random.nextInt(20))
                        .withValue(1000 + random.nextInt(9000))
                        .withMaxWaitS(60));
    }

    private static Topology topology() {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int site = 0; site < SITES; site++) {
            sites.add(new Site("s" + site, "r" + site / 2, 10, 10));
            links.add(new Link("s" + site, "s" + (site + 1) % SITES, 10, 0.02, 80));
        }
        return new Topology(sites, links);
    }
}
