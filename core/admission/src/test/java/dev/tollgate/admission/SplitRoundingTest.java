package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitRoundingTest {
    /** The greatest common divisors of its millicores and its kbit/s are 2, 3, 10 and 50. */
    @ParameterizedTest
    @ValueSource(doubles = {34.006, 34.011, 34.01, 34.15})
    void aSplitTransferOfExactlyBothItsQuotasIsAdmittedIfOnlyCoarsePartsAreWholeInBoth(double cores) {
        assertThat(outcomeOf(cores)).isEqualTo("admit");
    }

    /** Its millicores and its kbit/s have no common divisor, so every split reserves one unit more of one of them. */
    @Test
    void aSplitTransferThatNoRoundingKeepsWithinItsQuotasIsRefused() {
        assertThat(outcomeOf(34.001)).isEqualTo("over_quota");
    }

    /** No cores are split, so the divisor does not matter. Each of its routes has two links. */
    @ParameterizedTest
    @CsvSource({"45, 0", "0, 45", "45, 37.5", "37.50000375, 45"})
    void aTransferOverTwoRoutesToOneSiteIsAdmittedWithExactlyItsQuota(double gb, double outputGb) {
        List<String> outcomes = IntStream.range(0, 20)
                .mapToObj(step -> outcomeOverTwoRoutes(gb, outputGb, 7 + 0.173 * step))
                .toList();

        assertThat(outcomes).containsOnly("admit");
    }

    private static String outcomeOverTwoRoutes(double gb, double outputGb, double gbps) {
        Topology diamond = new Topology(
                Stream.of("a", "b", "c", "d")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(
                        new Link("a", "b", gbps + 1e-6, 0.01, 5),
                        new Link("b", "d", gbps + 1e-6, 0.01, 5),
                        new Link("a", "c", 9.000_007, 0.01, 5),
                        new Link("c", "d", 9.000_007, 0.01, 5)),
                List.of(new TenantLimit("t", 34.001, 2 * (gb + outputGb) * 8 / 30, null)));
        Input input = new Input("", List.of("a"), gb, 34.001, outputGb, true, null, null);
        return outcomeOf(
                diamond,
                Query.builder("q", 30, List.of(input))
                        .value(1e6)
                        .tenant("t")
                        .computeSites(List.of("d"))
                        .resultSite("a")
                        .build());
    }

    /** It needs both links, and 12 Gbit/s in all. */
    private static String outcomeOf(double cores) {
        Topology fork = new Topology(
                Stream.of("a", "b", "c")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(new Link("a", "b", 7, 0.01, 5), new Link("a", "c", 9, 0.02, 5)),
                List.of(new TenantLimit("t", cores, 12.0, null)));
        Query query = Query.builder("q", 30, List.of(Input.of(List.of("a"), 45, cores)))
                .value(1e6)
                .tenant("t")
                .computeSites(List.of("b", "c"))
                .build();
        return outcomeOf(fork, query);
    }

    private static String outcomeOf(Topology topology, Query query) {
        OneCell cell = new OneCell(topology, LearnedPricing.policy());
        cell.submit(1, query, 1);
        cell.runUntil(3);

        return cell.results.get("q").outcome();
    }
}
