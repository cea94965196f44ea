package dev.tollgate.admission.state;

import static dev.tollgate.admission.state.SpareDemand.PREEMPTIBLE;
import static dev.tollgate.admission.state.SpareDemand.RIGID;
import static dev.tollgate.admission.state.SpareDemand.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A hundred sites of 1,000 cores. The first is cell 0's, and the rest are cell 1's. */
class SpareNewsTest {
    private static final List<String> SITES =
            IntStream.range(0, 100).mapToObj(site -> "s" + site).toList();
    private static final Estate ESTATE = new Estate(ClusterConfig.found(
            new Topology(
                    SITES.stream().map(name -> new Site(name, "r", 100, 10)).toList(), List.of()),
            List.of(
                    new Cell("a", SITES.subList(0, 1), SITES.subList(0, 1)),
                    new Cell("b", SITES.subList(1, 100), SITES.subList(1, 2)))));

    private final long[] news = randomNews();

    @Test
    void longNewsIsExactForTheOwnerAndWithinAStepForOthers() {
        long[] told = new SpareNews(news, ESTATE).forCell(0);
        SpareDemand exact = hearing(news);
        SpareDemand rough = hearing(told);

        assertThat(told.length).isLessThan(news.length / 3);
        for (int site = 0; site < SITES.size(); site++) {
            long step = site == 0 ? 0 : 2000;
            for (double rank = 1e-6; rank < 1e6; rank *= 2) {
                assertThat(exact.ahead(site, rank) - rough.ahead(site, rank)).isBetween(0L, step);
            }
            assertThat(rough.rigid(site)).isEqualTo(exact.rigid(site));
            assertThat(rough.total(site)).isBetween(Math.max(0, exact.total(site) - step), exact.total(site));
        }
    }

    @Test
    void shortNewsIsExactForAll() {
        long[] start = Arrays.copyOf(news, 2 * SpareNews.MOST_TOLD_EXACTLY);

        assertThat(new SpareNews(start, ESTATE).forCell(0)).isEqualTo(start);
    }

    private static SpareDemand hearing(long[] news) {
        SpareDemand demand = new SpareDemand();
        demand.hear(1, news);
        return demand;
    }

    private static long[] randomNews() {
        SplittableRandom dice = new SplittableRandom(1);
        LongStream.Builder pairs = LongStream.builder();
        for (long site = 0; site < SITES.size(); site++) {
            long sum = 0;
            for (int slot = 0; slot < RIGID; slot++) {
                long amount = dice.nextLong(1, 500);
                pairs.add(site * SLOTS + slot).add(amount);
                sum += amount;
            }
            pairs.add(site * SLOTS + RIGID).add(1);
            pairs.add(site * SLOTS + PREEMPTIBLE).add(site % 2 == 0 ? sum : sum / 2);
        }
        return pairs.build().toArray();
    }
}
