package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinsTest {
    private static final Topology TOPOLOGY =
            new Topology(List.of(new Site("fra", "eu", 1, 8), new Site("iad", "na", 1, 8)), List.of());

    private final Pins pins = new Pins(new ResourceStates(
            new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory()).books()));

    @Test
    void manyLeasesMakeFewPinsThatCoverEachToItsEnd() {
        List<HeldLease> leases = IntStream.range(0, 200_000)
                .mapToObj(number -> lease(1, 86_400_000, 86_400_000 + 400L * number))
                .toList();
        leases.forEach(lease -> pins.count(lease, 1));

        assertThat(pins.past(0, 1)).hasSizeLessThan(100);
        for (int number = 0; number < leases.size(); number += 9973) {
            assertThat(pins.past(leases.get(number).deadlineMs(), 1).stream()
                            .mapToLong(TermRequest.Pin::amount)
                            .sum())
                    .isBetween(200_000L - number, 203_000L - number);
        }
        leases.forEach(lease -> pins.count(lease, -1));
        assertThat(pins.past(0, 1)).isEmpty();
    }

    @Test
    void shortLeasesAndTheCellsOwnSitesNeedNone() {
        pins.count(lease(1, 60_000, 500_000), 1);
        pins.count(lease(0, 600_000, 600_000), 1);
        assertThat(pins.past(0, 0)).isEmpty();
        assertThat(pins.past(0, 1)).isEmpty();
    }

    private static HeldLease lease(int site, long lengthMs, long deadlineMs) {
        return new HeldLease("q", Claims.of(site, 1), lengthMs, deadlineMs, 0, false, null, null, null, null, null);
    }
}
