package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** From a to c, a GB costs $1 directly and $2 by way of b. From d it is free. */
class AllowancesTest {
    private static final double SLACK_GB = 262_144 / 1e9;
    private static final Estate ESTATE = new Estate(ClusterConfig.found(new Topology(
            List.of("a", "b", "c", "d").stream()
                    .map(name -> new Site(name, "r", 1, 1))
                    .toList(),
            List.of(
                    new Link("a", "c", 1, 1, 1),
                    new Link("a", "b", 1, 1, 1),
                    new Link("b", "c", 1, 1, 1),
                    new Link("d", "c", 1, 0, 1)))));

    @Test
    void theMarginIsAQuarterAndTheSlackAtTheRelaysScale() {
        assertThat(of(1, part(0, 1, "abc")).marginUsd("c", 1, ESTATE)).isCloseTo(2 * (1 + SLACK_GB), within(1e-9));
        assertThat(of(1000, part(0, 1, "abc")).marginUsd("c", 1, ESTATE))
                .isCloseTo(2 * (1 + 1000 * SLACK_GB), within(1e-9));
        assertThat(of(1, part(0, 1, "abc")).marginUsd("b", 1, ESTATE)).isZero();
    }

    @Test
    void bytesOnAFreeLinkAddNothingToTheMarginOfADearOne() {
        assertThat(of(1, part(0, 1, "ac"), part(1, 1, "dc")).marginUsd("c", 1, ESTATE))
                .isCloseTo(1 + SLACK_GB, within(1e-9));
    }

    /** $7 were planned. The links alone would let $11.25 through, and the site's limit lets 5 GB through at $2. */
    @Test
    void severalRoutesCostNoMoreThanAllBytesOnTheDearest() {
        Allowances allowances = of(1, part(0, 0.75, "abc"), part(0, 0.25, "ac"));

        assertThat(allowances.marginUsd("c", 1, ESTATE)).isCloseTo(3 + 2 * SLACK_GB, within(1e-9));
        for (double usd = 0; usd < 4; usd += 0.1) {
            assertThat(allowances.marginUsd("c", allowances.marginFor("c", usd, ESTATE), ESTATE))
                    .isLessThanOrEqualTo(usd + 1e-9);
        }
    }

    /** $5 were planned, and the main route could carry all 5 GB of the allowance for $1 each. */
    @Test
    void theMarginOfEachLinksShareIsAQuarterOfTheBill() {
        Query query = Query.of("q", 1, List.of(Input.of(List.of("a"), 4, 1)));
        List<Placement.Part> parts = List.of(part(0, 0.25, "abc"), part(0, 0.75, "ac"));
        Allowances allowances =
                Allowances.ofShares(query, new Placement(parts, new Placement.Reserved(Map.of(), Map.of()), 5), 1);

        assertThat(allowances.marginUsd("c", 1, ESTATE)).isCloseTo(1.25 + 3 * SLACK_GB, within(1e-9));
        Allowances.Prices prices = allowances.pricesAt("c", 0, ESTATE);
        assertThat(prices.paidUsd()).isCloseTo(5, within(1e-9));
        assertThat(prices.usdPerByteOf(List.of("a>b", "b>c"))).isEqualTo(2e-9);
    }

    private static Placement.Part part(int input, double share, String route) {
        return new Placement.Part(input, share, "c", List.of(route.split("", route.length())), List.of("c"));
    }

    private static Allowances of(double scale, Placement.Part... parts) {
        Query query = Query.of("q", 1, List.of(Input.of(List.of("a"), 4, 1), Input.of(List.of("d"), 1000, 1)));
        return new Allowances(
                query, new Placement(List.of(parts), new Placement.Reserved(Map.of(), Map.of()), 1), scale);
    }
}
