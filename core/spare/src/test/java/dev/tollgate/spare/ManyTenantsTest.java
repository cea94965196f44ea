package dev.tollgate.spare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManyTenantsTest {
    private static final long CAPACITY = 1_000_000_000;
    private static final int TICKS_A_ROUND = 5;

    @Test
    void offersAreThoseOfDividingAfresh() {
        for (int seed = 0; seed < 100; seed++) {
            Site site = new Site(seed, 1 + seed % 20, seed % 2 == 0);
            for (int step = 0; step < 400; step++) {
                switch (site.held.isEmpty() ? 0 : site.random.nextInt(12)) {
                    case 0, 1 -> site.join();
                    case 2 -> site.leave();
                    case 3 -> site.setSpare(site.random.nextInt(5000));
                    case 4 -> site.setIdle(seed % 3 * site.random.nextInt(4));
                    default -> {
                        Held one = site.held.get(site.random.nextInt(site.held.size()));
                        double offer = one.share.offer();
                        assertThat(offer)
                                .as("seed %d, step %d", seed, step)
                                .isCloseTo(site.plain.offer(one.query), within(1e-6));
                        one.runAt(site.random.nextBoolean() ? offer : site.random.nextDouble());
                    }
                }
                if (step == 200) {
                    site.setTenants(1 + seed % 20, seed % 4 < 2);
                }
            }
        }
    }

    @ParameterizedTest(name = "weights: {0}, guarantees: {1}")
    @CsvSource({"true, 0", "false, 100", "true, 100", "false, 0"})
    void anAgentVisitsEachTenantOnceARoundAndSettlesOnTheSameShares(boolean weights, int guarantees) {
        Site site = new Site(1, 3000, weights);
        site.spare.tick();
        site.setSpare(300_000);
        site.setIdle(guarantees);
        // It has just restarted, and hears of each claim by itself.
        for (int claim = 0; claim < 6000; claim++) {
            site.join().takeOffer();
        }
        int rounds = 8;
        for (int tick = 0; tick < rounds * TICKS_A_ROUND; tick++) {
            site.tick(tick);
            for (int claim = 0; claim < 20; claim++) {
                site.leave();
                site.join().takeOffer();
            }
        }
        assertThat(site.spare.tenantsVisited()).isLessThan((rounds + 1) * (3003L + guarantees));

        for (int tick = 0; tick < 10 * TICKS_A_ROUND; tick++) {
            site.tick(tick);
        }
        assertThat(site.plain.used()).isCloseTo(300_000, within(1.0));
        for (Held one : site.held.subList(0, 10)) {
            assertThat(one.query.speed).isCloseTo(site.plain.offer(one.query), within(1e-6));
        }
        Map<String, Double> unused = site.plain.parts();
        for (Held one : site.held) {
            unused.merge(one.query.tenant, -one.query.used(), Double::sum);
        }
        site.held.stream()
                .filter(one -> one.query.speed < 1 - 1e-9)
                .forEach(one -> assertThat(unused.get(one.query.tenant)).isLessThan(1e-3));
    }

    @Test
    void oldPartsGiveAwayNothingThatHasBeenReservedSince() {
        Site site = settledByWeight();
        site.setSpare(100_000);
        long visited = site.spare.tenantsVisited();

        site.held.forEach(Held::takeOffer);

        assertThat(site.spare.tenantsVisited()).as("no division is due").isEqualTo(visited);
        assertThat(site.plain.used()).isLessThan(100_001);
    }

    @Test
    void aNewTenantHasItsPartBeforeTheNextDivision() {
        Site site = settledByWeight();
        long visited = site.spare.tenantsVisited();

        Held newcomer = site.join("newcomer", 1_000_000, 0, 1e9);

        assertThat(newcomer.share.offer()).isPositive().isCloseTo(site.plain.offer(newcomer.query), within(1e-9));
        assertThat(site.spare.tenantsVisited()).as("no division is due").isEqualTo(visited);
    }

    /** Its allowance of visits is spent. */
    private static Site settledByWeight() {
        Site site = new Site(2, 3000, true);
        site.setSpare(300_000);
        for (int claim = 0; claim < 6000; claim++) {
            site.join();
        }
        for (int round = 0; round < 10; round++) {
            site.held.forEach(Held::takeOffer);
        }
        site.spare.tick();
        return site;
    }

    private record Held(Spare<String>.Share share, PlainSpare.Query query) {
        void runAt(double speed) {
            query.speed = Math.max(query.floor, speed);
            share.use(speed);
        }

        void takeOffer() {
            runAt(share.offer());
        }
    }

    /** Does the same to both. */
    private static final class Site {
        final Spare<String> spare = new Spare<>();
        final PlainSpare plain = new PlainSpare();
        final List<Held> held = new ArrayList<>();
        final Random random;
        RandomTenants tenants;

        Site(int seed, int count, boolean weights) {
            random = new Random(seed);
            setTenants(count, weights);
            setSpare(1000);
        }

        void setTenants(int count, boolean weights) {
            tenants = RandomTenants.of(random, count, weights);
            plain.tree = tenants.tree();
            spare.setTenants(tenants.tree());
        }

        void setSpare(long amount) {
            plain.spare = amount;
            spare.setRoom(CAPACITY, CAPACITY - amount);
        }

        void setIdle(int owners) {
            Map<String, Long> idle = new HashMap<>();
            for (int owner = 0; owner < owners; owner++) {
                idle.put(tenants.anyListed(random), 1L + random.nextInt(1000));
            }
            plain.idle = idle;
            spare.setIdleGuarantees(idle);
        }

        Held join() {
            return join(
                    tenants.any(random), 2L + 2L * random.nextInt(300), random.nextInt(2) / 2.0, random.nextInt(50));
        }

        Held join(String tenant, long need, double floor, double rank) {
            Held one = new Held(
                    spare.join("q", tenant, need, floor, rank), new PlainSpare.Query(tenant, need, floor, rank));
            plain.join(one.query);
            held.add(one);
            return one;
        }

        void leave() {
            Held one = held.remove(random.nextInt(held.size()));
            one.share.leave();
            plain.queries.remove(one.query);
        }

        /** Each claim is heard once a round. */
        void tick(int tick) {
            spare.tick();
            for (int at = tick % TICKS_A_ROUND; at < held.size(); at += TICKS_A_ROUND) {
                held.get(at).takeOffer();
            }
        }
    }
}
