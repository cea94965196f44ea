package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fuzzes the planner and the prices together. {@code -Dseeds=N} runs more. */
class ExtremeNumbersTest {
    private static final long SEEDS = Long.getLong("seeds", 600);
    private static final Estate ONE_SITE = Estate.of(new Topology(List.of(new Site("a", "r", 300, 32)), List.of()));

    @Test
    void aTinyInputDoesNotHarmTheNextQuery() {
        TestCell cell = new TestCell(ONE_SITE, Policies.named(Policies.DEFAULT), 0);
        cell.submit(Query.of("odd", 1000, List.of(Input.of(List.of("a"), 1e-305, 1000))), 1);
        cell.pass(1);
        assertThat(cell.submit(Query.of("plain", 10, List.of(Input.of(List.of("a"), 0, 1))), 1))
                .isInstanceOf(Verdict.Place.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {Policies.DEFAULT, "cheapest", "fixed"})
    void everyVerdictIsSoundAndEveryPriceFinite(String policy) {
        LongStream.range(0, SEEDS)
                .forEach(seed -> assertThatCode(() -> run(policy, seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void theCheckCatchesAPlacementThatReservesTooLittle() {
        TestCell cell = new TestCell(ONE_SITE, Policies.named("cheapest"), 0);
        Verdict small = cell.quote(Query.of("q", 10, List.of(Input.of(List.of("a"), 0, 1))));
        Query large = Query.of("q", 10, List.of(Input.of(List.of("a"), 0, 2)));
        assertThatThrownBy(() -> check(large, small)).isInstanceOf(AssertionError.class);
    }

    private static void run(String policy, long seed) {
        Extremes draw = new Extremes(seed);
        TestCell cell = new TestCell(Estate.of(draw.topology()), Policies.named(policy), 0);
        for (int number = 0; number < 40; number++) {
            Query query = draw.query("q" + number);
            check(query, cell.submit(query, draw.number(0, 20, 1e8)));
            double[] news = cell.pricing.newsFor(1);
            if (news.length > 0 && draw.chance(0.3)) {
                news[(int) draw.number(0, news.length / 2.0, news.length - 1)] = draw.anything();
                cell.pricing.hear(1, news, cell.nowS);
            }
            cell.pass(draw.chance(0.9) ? draw.number(0, 0.3, 2) : draw.number(0, 10, 1e8));
            assertThat(cell.pricing.expectedS(query)).isFinite().isPositive();
            for (int resource = 0; resource < cell.estate.resourceCount(); resource++) {
                assertThat(cell.pricing.price(resource, cell)).isFinite().isNotNegative();
                assertThat(cell.free(resource)).isNotNegative();
            }
        }
    }

    private static void check(Query query, Verdict verdict) {
        if (verdict instanceof Verdict.Refuse refuse) {
            Double needed = refuse.rejection().valueNeeded();
            if (needed != null) {
                assertThat(needed).isFinite().isGreaterThan(query.value());
            }
            return;
        }
        Decision.Admission admission = ((Verdict.Place) verdict).admission();
        assertThat(admission.cost()).isBetween(0.0, query.value());
        Placement placement = admission.placement();
        double[] shares = new double[query.inputs().size()];
        Map<String, Double> needs = new HashMap<>();
        for (Placement.Part part : placement.parts()) {
            Input input = query.inputs().get(part.input());
            assertThat(part.share()).isPositive();
            assertThat(input.sites()).contains(part.route().get(0));
            shares[part.input()] += part.share();
            needs.merge(part.site(), part.share() * input.cores() * 1000, Double::sum);
            carry(needs, part.route(), part.share() * input.gb() * 8e6 / query.durationS());
            carry(needs, part.resultRoute(), part.share() * input.outputGb() * 8e6 / query.durationS());
        }
        for (double share : shares) {
            assertThat(share).isCloseTo(1, within(1e-6));
        }
        Map<String, Long> reserved = new HashMap<>(placement.reserved().millicores());
        reserved.putAll(placement.reserved().kbps());
        needs.forEach((name, need) -> assertThat((double) reserved.getOrDefault(name, 0L))
                .as(name)
                .isGreaterThanOrEqualTo(need * (1 - 1e-6) - Double.MIN_NORMAL));
        assertThat(placement.usd()).isFinite().isNotNegative();
        if (query.maxUsd() != null) {
            assertThat(placement.usd()).isLessThanOrEqualTo(query.maxUsd() * (1 + 1e-6) + Double.MIN_NORMAL);
        }
    }

    private static void carry(Map<String, Double> needs, List<String> route, double kbps) {
        for (int hop = 1; hop < route.size(); hop++) {
            needs.merge(Resource.linkName(route.get(hop - 1), route.get(hop)), kbps, Double::sum);
        }
    }
}
