package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.requests.MemoryBudget;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A holder replaces its query again and again, and completes no old ID. */
class ReplacementLimitsTest {
    private static final ClusterConfig ONE_SITE =
            ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()));
    private static final int FREE_BYTES = 1_000_000;

    private static final LeaseMemory SMALL_HEAP = new LeaseMemory() {
        @Override
        public long freeBytes() {
            return FREE_BYTES;
        }

        @Override
        public long bytesOf(String tenant) {
            return 0;
        }
    };

    private OneCell cell;
    private int admitted;
    private List<Input> inputs = List.of(Input.of(List.of("a"), 1, 1));

    @Test
    void replacedLeasesCountForTheNamesThatTheyKeep() {
        cell = new OneCell(ONE_SITE, FirstCopyPricing.POLICY, SMALL_HEAP);
        assertThat(replaceUntilRefused("\u6570".repeat(Query.MAX_TEXT)))
                .asString()
                .contains("Overloaded", "memory");
        int bytesOfTheTwoNames = 2 * Character.BYTES * Query.MAX_TEXT;
        assertThat(admitted).isBetween(50, FREE_BYTES / bytesOfTheTwoNames);
        assertCompletingAnOldIdMakesRoom("\u6570".repeat(Query.MAX_TEXT));
    }

    @Test
    void ordinaryOnesCountAsInTheLastReleaseAndLeaveOtherTenantsTheirResizes() {
        cell = new OneCell(ONE_SITE, FirstCopyPricing.POLICY, SMALL_HEAP);
        Query bystander = Query.of("large", 10, List.of(Input.of(List.of("a"), 1, 2)));
        cell.submit(0, bystander, Query.MAX_LEASE_S);

        assertThat(replaceUntilRefused("a tenant of the usual length"))
                .asString()
                .contains("Overloaded", "memory");
        assertThat(admitted)
                .as("eight ninths of the memory, at 1,000 bytes each")
                .isBetween(880, 890);

        cell.submit(0, bystander.withId("resized").withReplaces("large"), Query.MAX_LEASE_S);
        runBriefly();
        assertThat(cell.results.get("resized").outcome()).isEqualTo("admit");
    }

    @Test
    void waitingReplacementsLeaveSomeMemoryForANewcomer() {
        MemoryBudget memory = new MemoryBudget(SMALL_HEAP, () -> 0, any -> 0, any -> 0);
        Query query = Query.of("q", 10, List.of(Input.of(List.of("a"), 1, 1)));
        Query flood = query.withTenant("flood").withReplaces("old");
        while (memory.tryAdd(new Attempt(flood, 1, 60, 0, false))) {
            admitted++;
        }

        assertThat(admitted).isGreaterThan(400);
        assertThat(memory.tryAdd(new Attempt(query, 1, 0, 0, false))).isTrue();
    }

    @Test
    void leasesThatOthersHaveEndedCountInTheirTenantsShare() {
        cell = new OneCell(ONE_SITE, FirstCopyPricing.POLICY, SMALL_HEAP);
        Query tiny = Query.of("tiny", 10, List.of(Input.of(List.of("a"), 0, 0.001)));
        for (; admitted < 5000; admitted++) {
            String id = "v" + admitted;
            cell.submit(0, Holder.named(tiny.withId(id).withTenant("flood"), "holder"), Query.MAX_LEASE_S);
            runBriefly();
            if (!cell.results.get(id).outcome().equals("admit")) {
                break;
            }
            cell.leader.request(new Request.Complete(id, null, null), unheard -> {}, cell.now());
        }
        runBriefly();
        cell.submit(0, tiny, Query.MAX_LEASE_S);
        runBriefly();

        assertThat(admitted).isBetween(880, 890);
        assertThat(cell.results.get("tiny").outcome()).isEqualTo("admit");
    }

    @Test
    void aWideQuerysLineCountsAsInTheLastReleaseToo() {
        List<Site> sites = IntStream.range(0, 16)
                .mapToObj(site -> new Site("s" + site, "r", 1, 100))
                .toList();
        cell = new OneCell(
                ClusterConfig.found(new Topology(
                        sites,
                        sites.stream()
                                .skip(1)
                                .map(site -> new Link("s0", site.name(), 1, 0, 1))
                                .toList())),
                FirstCopyPricing.POLICY,
                SMALL_HEAP);
        inputs =
                sites.stream().map(site -> Input.of(List.of(site.name()), 1, 1)).toList();

        replaceUntilRefused("t");

        assertThat(admitted).isBetween(880, 890);
    }

    @Test
    void aLineHasABound() {
        cell = new OneCell(ONE_SITE, FirstCopyPricing.POLICY, LeaseMemory.UNBOUNDED);
        assertThat(replaceUntilRefused("t")).asString().contains("Overloaded", "Complete the old IDs");
        assertThat(admitted).isEqualTo(1 + 4096);
        assertCompletingAnOldIdMakesRoom("t");
    }

    private void assertCompletingAnOldIdMakesRoom(String name) {
        int before = admitted;
        cell.leader.request(new Request.Complete("v" + (admitted - 2), null, name), unheard -> {}, cell.now());
        runBriefly();
        replaceUntilRefused(name);
        assertThat(admitted).isEqualTo(before + 1);
    }

    private Answer replaceUntilRefused(String name) {
        for (; admitted < 5000; admitted++) {
            Query query = Query.of("v" + admitted, 10, inputs)
                    .withTenant(name)
                    .withReplaces(admitted == 0 ? null : "v" + (admitted - 1));
            cell.submit(0, Holder.named(query, name), Query.MAX_LEASE_S);
            runBriefly();
            if (!cell.results.get(query.id()).outcome().equals("admit")) {
                return cell.results.get(query.id()).answer();
            }
        }
        throw new AssertionError("none was refused");
    }

    private void runBriefly() {
        cell.runUntil((double) cell.now() / Timeline.SECOND + 0.1);
    }
}
