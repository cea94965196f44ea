package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.AvailableCapacity;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One site of 1,000 cores, whose news takes a tenth of a second. */
class BrinkTest {
    private static final long CAPACITY = 1_000_000;
    private static final Estate ESTATE =
            new Estate(ClusterConfig.found(new Topology(List.of(new Site("a", "eu", 10, 100)), List.of())));

    private record Room(long all, long own) implements AvailableCapacity {
        @Override
        public long capacity(int resource) {
            return CAPACITY;
        }

        @Override
        public long used(int resource) {
            return all;
        }

        @Override
        public long ownUse(int resource) {
            return own;
        }

        @Override
        public long free(int resource) {
            return CAPACITY - all;
        }

        @Override
        public boolean reachable(int resource) {
            return true;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "999000, 500000, 100, 25",
        "960000, 500000, 100, 1",
        "999000, 999000, 100, 1",
        "999000, 500000, 5, 1",
    })
    void onlyTheLastRoomThatCellsWouldRaceForIsDearer(long used, long own, double queriesPerS, double times) {
        Room room = new Room(used, own);
        double plain = charge(room, queriesPerS, Set.of(Mechanism.BRINK)).cost(0, 1);
        assertThat(charge(room, queriesPerS, Set.of()).cost(0, 1) / plain).isCloseTo(times, withinPercentage(10));
    }

    @Test
    void theLastUnitCostsWhatIsShownAsThePrice() {
        Charge charge = charge(new Room(CAPACITY - 1, 500_000), 100, Set.of());
        assertThat(charge.cost(0, 1) * CAPACITY).isCloseTo(charge.marginalCost(0), withinPercentage(1));
    }

    private static Charge charge(Room room, double queriesPerS, Set<Mechanism> lacking) {
        Tuning tuning = Tuning.without(lacking);
        Levels levels = new Levels(tuning);
        levels.amend(ESTATE);
        levels.admitted(0, queriesPerS * tuning.trafficMemoryS());
        levels.advance(room, 0, 0, 0.1);
        return new Charge(levels, tuning.full(), room, 1, 1, 0, resource -> 0);
    }
}
