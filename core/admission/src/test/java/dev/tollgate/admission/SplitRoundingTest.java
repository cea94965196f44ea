package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.testing.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitRoundingTest {
    /** It needs both links, and 12 Gbit/s in all. Its millicores and its kbit/s have no common divisor. */
    @Test
    @KnownBug("KN41")
    void aSplitTransferOfExactlyBothItsQuotasIsAdmittedWhateverTheAmounts() {
        double cores = 34.001;
        Topology fork = new Topology(
                Stream.of("a", "b", "c")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(new Link("a", "b", 7, 0.01, 5), new Link("a", "c", 9, 0.02, 5)),
                List.of(new TenantLimit("t", cores, 12.0, null)));
        OneCell cell = new OneCell(fork, LearnedPricing.policy());
        Query query = Query.builder("q", 30, List.of(Input.of(List.of("a"), 45, cores)))
                .value(1e6)
                .tenant("t")
                .computeSites(List.of("b", "c"))
                .build();
        cell.submit(1, query, 1);
        cell.runUntil(3);

        assertThat(cell.results.get("q").outcome()).isEqualTo("admit");
    }
}
