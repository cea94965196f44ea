package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Proof of life at the stated limits of a topology. */
class LargeEstateTest {
    @ParameterizedTest
    @CsvSource({"199, 99", "1000, 20"})
    void aHealthyEstateRefusesAndSlowsNothing(int sites, int linksEach) {
        OneCell cell = new OneCell(ring(sites, linksEach), FirstCopyPricing.POLICY);
        IntStream.range(0, 100).forEach(i -> cell.submit(i * 0.037, query("q" + i, i * 7 % sites), 1));
        cell.runUntil(5);

        assertThat(IntStream.range(0, 100)).allSatisfy(i -> {
            assertThat(cell.results.get("q" + i).outcome()).isEqualTo("admit");
            assertThat(cell.results.get("q" + i).atS() - i * 0.037).isLessThan(0.05);
        });
        assertThat(cell.leader.peek().reachable()).doesNotContain(false);
        assertThat(cell.echoes).as("in 5 s").isLessThan(50_000);
    }

    @Test
    void aDeadSiteIsNoticedAndSoIsItsReturn() {
        OneCell cell = new OneCell(ring(1000, 20), FirstCopyPricing.POLICY);
        cell.deadSites.add("s900");
        cell.submit(3, query("while", 900), 1);
        cell.at(4.5, cell.deadSites::clear);
        cell.submit(5.5, query("after", 900), 1);
        cell.runUntil(6);

        assertThat(cell.results.get("while").outcome()).isEqualTo(Reasons.UNREACHABLE);
        assertThat(cell.results.get("after").outcome()).isEqualTo("admit");
        assertThat(cell.leader.peek().reachable()).doesNotContain(false);
    }

    private static Query query(String id, int site) {
        return Query.of(id, 10, List.of(Input.of(List.of("s" + site), 1, 1)));
    }

    /** Each site is linked to those that follow it. */
    private static Topology ring(int sites, int linksEach) {
        List<Link> links = new ArrayList<>();
        for (int site = 0; site < sites; site++) {
            for (int step = 1; step <= linksEach; step++) {
                links.add(new Link("s" + site, "s" + (site + step) % sites, 10, 0.02, 10));
            }
        }
        return new Topology(
                IntStream.range(0, sites)
                        .mapToObj(site -> new Site("s" + site, "r", 1, 100))
                        .toList(),
                links);
    }
}
