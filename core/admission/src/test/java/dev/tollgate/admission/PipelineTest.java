package dev.tollgate.admission;

import static dev.tollgate.model.Reasons.CANCELLED;
import static dev.tollgate.model.Reasons.NEVER_FITS;
import static dev.tollgate.model.Reasons.NO_CAPACITY;
import static dev.tollgate.model.Reasons.OVER_BUDGET;
import static dev.tollgate.model.Reasons.OVER_QUOTA;
import static dev.tollgate.model.Reasons.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.liveness.ProofOfLife;
import dev.tollgate.admission.scheduling.TimeoutPolicy;
import dev.tollgate.admission.state.Silences;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The life of a query, as tables of small cases. Sites a and b have 100 cores each, a gigabyte between them costs a
 * dollar, and the tenant "capped" may hold 50 cores. Nothing has a price, so only the rules of waiting are at work.
 */
class PipelineTest {
    private static final String ADMIT = "admit";
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100)),
            List.of(new Link("a", "b", 100, 1, 10)),
            List.of(
                    new TenantLimit("capped", 50.0, null, null),
                    new TenantLimit("patient", null, null, null, 60.0, null, null, null, null, null),
                    new TenantLimit("brief", null, null, null, null, 60.0, null, null, null, null),
                    new TenantLimit("thrifty", null, null, null, null, null, 100.0, null, null, null)));

    static Stream<Case> deadlines() {
        return Stream.of(
                new Case("what fits is admitted after one probe")
                        .with(job("q", 1, 100, 10))
                        .expect("q", ADMIT, 1),
                new Case("what does not fit is rejected at once")
                        .with(job("full", 0, 100, 10), job("q", 1, 1, 10))
                        .expect("q", NO_CAPACITY, 1),
                new Case("a wait ends with the release")
                        .with(job("full", 0, 100, 10), job("q", 1, 1, 10).waits(60))
                        .expect("q", ADMIT, 10),
                new Case("or else at max_wait_s")
                        .with(job("full", 0, 100, 100), job("q", 1, 1, 10).waits(60))
                        .expect("q", NO_CAPACITY, 61),
                new Case("what can never fit does not wait")
                        .with(job("q", 1, 101, 10).waits(60))
                        .expect("q", NEVER_FITS, 1),
                new Case("nor does what exceeds its whole quota")
                        .with(job("q", 1, 51, 10).waits(60).of("capped"))
                        .expect("q", OVER_QUOTA, 1),
                new Case("a query waits for its quota")
                        .with(
                                job("full", 0, 50, 10).of("capped"),
                                job("q", 1, 1, 10).waits(60).of("capped"))
                        .expect("q", ADMIT, 10),
                new Case("a cancellation ends a wait")
                        .with(job("full", 0, 100, 100), job("q", 1, 1, 10).waits(60))
                        .at(5, cell -> cell.leader.request(new Request.Cancel("q"), unheard -> {}, cell.now()))
                        .expect("q", CANCELLED, 5),
                new Case("a site that has just died is given a second to come back")
                        .at(1, cell -> cell.deadSites.add("a"))
                        .with(job("q", 1.05, 1, 10))
                        .expect("q", UNREACHABLE, 2.05),
                new Case("one that has long been dead is not")
                        .at(1, cell -> cell.deadSites.add("a"))
                        .with(job("q", 5, 1, 10))
                        .expect("q", UNREACHABLE, 5),
                new Case("a query that may wait is admitted when the site returns")
                        .at(1, cell -> cell.deadSites.add("a"))
                        .at(20, cell -> cell.deadSites.clear())
                        .with(job("q", 5, 1, 10).waits(60))
                        .expect("q", ADMIT, 20.1));
    }

    static Stream<Case> order() {
        return Stream.of(
                new Case("at equal values the oldest goes first")
                        .with(job("full", 0, 100, 10), job("old", 1, 100, 10).waits(60))
                        .with(job("young", 2, 100, 10).waits(60))
                        .expect("old", ADMIT, 10)
                        .expect("young", ADMIT, 20),
                new Case("a higher value goes first")
                        .with(job("full", 0, 100, 10), job("old", 1, 100, 10).waits(60))
                        .with(job("dear", 9, 100, 10).waits(60).worth(2))
                        .expect("dear", ADMIT, 10)
                        .expect("old", ADMIT, 20),
                new Case("under a quota too")
                        .with(stream(
                                "plain",
                                0,
                                1,
                                6,
                                50,
                                100,
                                job -> job.waits(1000).of("capped")))
                        .with(job("dear", 30, 50, 100).waits(1000).of("capped").worth(1000))
                        .expect("dear", ADMIT, 100),
                new Case("a tenant that holds little goes before another's backlog")
                        .with(stream(
                                "many",
                                0,
                                0.1,
                                200,
                                10,
                                30,
                                job -> job.waits(3600).of("big")))
                        .with(job("few", 25, 10, 30).waits(60).of("small"))
                        .expect("few", ADMIT, 30),
                new Case("a small query passes a long line of large ones that do not fit")
                        .with(job("long", 0, 90, 1000), job("short", 0, 10, 10))
                        .with(stream("large", 1, 0.01, 500, 50, 10, job -> job.waits(500)))
                        .with(job("small", 8, 10, 10).waits(500))
                        .expect("small", ADMIT, 10),
                new Case("one release lets in as many as fit")
                        .with(job("full", 0, 100, 10))
                        .with(stream("small", 1, 0.01, 100, 1, 10, job -> job.waits(60)))
                        .expect("small99", ADMIT, 10));
    }

    static Stream<Case> heldRoom() {
        Job[] trickle = stream("small", 0, 2, 100, 10, 10, job -> job);
        return Stream.of(
                new Case("a large query gets in through a stream of small ones")
                        .with(trickle)
                        .with(job("large", 21, 80, 10).waits(100))
                        .expectBetween("large", ADMIT, 41, 60)
                        .expectRefusedAtMost("small", 8),
                new Case("and under a quota")
                        .with(stream("small", 0, 2, 100, 5, 10, job -> job.of("capped")))
                        .with(job("large", 21, 40, 10).waits(100).of("capped"))
                        .expectBetween("large", ADMIT, 41, 60)
                        .expectRefusedAtMost("small", 8),
                new Case("nothing is held for a query that cannot start in time")
                        .with(job("long", 0, 40, 1000))
                        .with(trickle)
                        .with(job("large", 21, 80, 10).waits(150))
                        .expect("large", NO_CAPACITY, 171)
                        .expectRefusedAtMost("small", 0),
                new Case("nor long before it can start")
                        .with(job("long", 0, 40, 190))
                        .with(stream("small", 0, 5, 40, 10, 5, job -> job))
                        .with(job("large", 1, 80, 10).waits(200))
                        .expect("large", ADMIT, 190)
                        .expectRefusedAtMost("small", 10),
                new Case("nor if that would turn away far more than it is worth")
                        .with(stream("small", 0, 0.1, 1500, 0.5, 10, job -> job))
                        .with(job("large", 21, 90, 10).waits(100))
                        .expect("large", NO_CAPACITY, 121)
                        .expectRefusedAtMost("small", 0),
                new Case("but then a higher value is enough")
                        .with(stream("small", 0, 0.1, 1500, 0.5, 10, job -> job))
                        .with(job("large", 21, 90, 10).waits(100).worth(100))
                        .expectBetween("large", ADMIT, 41, 60),
                new Case("held room gives way to a query of far higher value")
                        .with(trickle)
                        .with(
                                job("large", 21, 100, 10).waits(100),
                                job("dear", 47.5, 30, 1).worth(1000))
                        .expect("dear", ADMIT, 47.5));
    }

    static Stream<Case> money() {
        Job movable = job("q", 1, 50, 100).moves(200);
        return Stream.of(
                new Case("a query that cannot wait pays to run elsewhere")
                        .with(job("busy", 0, 100, 20), movable)
                        .expect("q", ADMIT, 1)
                        .expectBill("q", 200),
                new Case("one that can prefers a short wait")
                        .with(job("busy", 0, 100, 20), movable.waits(3600))
                        .expect("q", ADMIT, 20)
                        .expectBill("q", 0),
                new Case("but not one that is longer than it can afford")
                        .with(job("busy", 0, 100, 100), movable.waits(60))
                        .expect("q", ADMIT, 1),
                new Case("and it pays after all if the other query overruns")
                        .with(job("busy", 0, 100, 20).runs(1000), movable.waits(60))
                        .expectBetween("q", ADMIT, 20, 31.1)
                        .expectBill("q", 200));
    }

    static Stream<Case> tenantRules() {
        Job full = job("full", 0, 100, 10);
        return Stream.of(
                new Case("a tenant's default wait applies")
                        .with(full, job("q", 1, 1, 10).of("patient"))
                        .expect("q", ADMIT, 10),
                new Case("unless the query has its own")
                        .with(full, job("q", 1, 1, 10).of("patient").waits(2))
                        .expect("q", NO_CAPACITY, 3),
                new Case("a lease above the cap is rejected without a wait")
                        .with(job("q", 1, 1, 10).of("brief").waits(60))
                        .expect("q", OVER_QUOTA, 1),
                new Case("a bill within the cap is paid")
                        .with(full, job("q", 1, 50, 100).moves(100).of("thrifty"))
                        .expectBill("q", 100),
                new Case("one above it is not")
                        .with(full, job("q", 1, 50, 100).moves(101).of("thrifty"))
                        .expect("q", OVER_BUDGET, 1));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource({"deadlines", "order", "heldRoom", "money", "tenantRules"})
    void holds(Case one) {
        one.cell.runUntil(210);
        one.checks.forEach(Runnable::run);
        assertThat(one.cell.faults).isEmpty();
    }

    @Test
    void waitingAndHeldRoomAreVisible() {
        OneCell cell = new Case("")
                .with(job("half", 0, 50, 10), job("large", 1, 100, 10).waits(15), job("securing", 8, 1, 1))
                .cell;
        cell.runUntil(7);
        assertThat(cell.leader.waiting()).singleElement().satisfies(one -> {
            assertThat(one.query().id()).isEqualTo("large");
            assertThat(one.waitedS()).isCloseTo(6, within(0.2));
            assertThat(one.lastRefusal().reason()).isEqualTo(NO_CAPACITY);
            assertThat(one.held()).isEqualTo(Map.of("a", 50_000L));
        });
    }

    @Test
    void theCountOfUndecidedQueriesTakesInEveryState() {
        OneCell cell = new Case("")
                .with(job("securing", 1, 100, 10), job("waiting", 1, 1, 10).waits(60))
                .cell;
        cell.runUntil(1.002);
        cell.leader.request(new Request.Submit(job("planning", 0, 1, 1).query, 1000), unheard -> {}, cell.now());
        assertThat(cell.leader.peek().waiting()).isEqualTo(3);
    }

    @Test
    void everyReasonToWaitFitsInTheTimeToSecure() {
        assertThat(List.of(Silences.GRACE, TimeoutPolicy.SETTLING, TimeoutPolicy.LONGEST_NEWS_WAIT))
                .allMatch(wait -> wait < TimeoutPolicy.SECURING_TIME);
        assertThat(TimeoutPolicy.SECURING_TIME).isLessThan(ProofOfLife.MAX_AGE);
    }

    /** Its data is at a, where it must run unless it {@code moves}. */
    private static Job job(String id, double atS, double cores, double runsS) {
        return new Job(atS, Query.of(id, runsS, List.of(input(0, cores, List.of("a")))), runsS);
    }

    private static Input input(double gb, double cores, List<String> allowed) {
        return new Input("", List.of("a"), gb, cores, 0, false, null, allowed);
    }

    private static Job[] stream(
            String name, double fromS, double everyS, int count, double cores, double runsS, UnaryOperator<Job> each) {
        return IntStream.range(0, count)
                .mapToObj(i -> each.apply(job(name + i, fromS + i * everyS, cores, runsS)))
                .toArray(Job[]::new);
    }

    private record Job(double atS, Query query, double runsS) {
        Job waits(double seconds) {
            return new Job(atS, query.withMaxWaitS(seconds), runsS);
        }

        Job of(String tenant) {
            return new Job(atS, query.withTenant(tenant), runsS);
        }

        Job worth(double value) {
            return new Job(atS, query.withValue(value), runsS);
        }

        Job runs(double seconds) {
            return new Job(atS, query, seconds);
        }

        Job moves(double gb) {
            return new Job(
                    atS, Query.of(query.id(), query.durationS(), List.of(input(gb, query.cores(), null))), runsS);
        }
    }

    private static final class Case {
        final OneCell cell = new OneCell(TOPOLOGY, FixedPricing.cheapest());
        final List<Runnable> checks = new ArrayList<>();
        private final String name;

        Case(String name) {
            this.name = name;
        }

        Case with(Job... jobs) {
            Stream.of(jobs).forEach(job -> cell.submit(job.atS, job.query, job.runsS));
            return this;
        }

        Case at(double atS, Consumer<OneCell> event) {
            cell.at(atS, () -> event.accept(cell));
            return this;
        }

        Case expect(String id, String outcome, double atS) {
            return expectBetween(id, outcome, atS - 0.1, atS + 0.1);
        }

        Case expectBetween(String id, String outcome, double fromS, double toS) {
            checks.add(() -> {
                assertThat(cell.results.get(id).outcome()).as(name).isEqualTo(outcome);
                assertThat(cell.results.get(id).atS()).as(name).isBetween(fromS, toS);
            });
            return this;
        }

        Case expectBill(String id, double usd) {
            checks.add(
                    () -> assertThat(((Decision.Admission) cell.results.get(id).decision())
                                    .placement()
                                    .usd())
                            .as(name)
                            .isCloseTo(usd, within(0.01)));
            return this;
        }

        Case expectRefusedAtMost(String prefix, long most) {
            checks.add(() -> assertThat(cell.results.entrySet().stream()
                            .filter(one -> one.getKey().startsWith(prefix))
                            .filter(one -> !one.getValue().outcome().equals(ADMIT))
                            .count())
                    .as(name)
                    .isLessThanOrEqualTo(most));
            return this;
        }

        @Override
        public String toString() {
            return name;
        }
    }
}
