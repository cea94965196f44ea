package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a campaign must have met. Seeds that pass say nothing of a mechanism that they never reached, so every type of
 * record counts by itself, and a new one fails the campaign until the simulation makes it.
 */
final class Coverage {
    /** Each thing must be met in one of this many seeds. A campaign of fewer than twice as many is not judged. */
    static final int SEEDS_PER_SIGHTING = 250;

    /** Only what an earlier release did leads to these. The tests of stored folders and StoppedCellTest apply them. */
    private static final Set<Class<?>> RETIRED = Set.of(Entry.LongestLease.class, Entry.StopLifted.class);

    private static final List<String> SITUATIONS = List.of(
            "admit at a floor",
            "admit of a deadline that cannot slow",
            "admit on spare",
            "capacity",
            CoreHoursAreCharged.CHECKED,
            "election",
            "loan lapsed",
            "refused by the ledger",
            "reject cancelled",
            "reject congested",
            "reject never_fits",
            "reject no_capacity",
            "reject not_held",
            "reject over_budget",
            "reject over_quota",
            "reject unreachable",
            "release cancelled",
            "release completed",
            "release expired",
            "poll",
            "hang-up",
            "replacement heard of",
            "resume heard of",
            "start after a resume",
            "shrink",
            "speed above the floor",
            "speed at the floor",
            UrgentRoomIsKept.CHECKED,
            WaitersAreServed.SERVED);

    private final Map<String, Long> seedsThatMet = new TreeMap<>();
    private long seeds;

    static Stream<String> required() {
        Stream<String> records = Arrays.stream(Entry.class.getPermittedSubclasses())
                .filter(type -> !RETIRED.contains(type))
                .map(RecordCounts::nameOf);
        return Stream.concat(records, SITUATIONS.stream());
    }

    void addSeed(Set<String> met) {
        seeds++;
        met.forEach(kind -> seedsThatMet.merge(kind, 1L, Long::sum));
    }

    /** With the number of seeds that met each. */
    Map<String, Long> tooRare() {
        Map<String, Long> rare = new TreeMap<>();
        if (seeds >= 2 * SEEDS_PER_SIGHTING) {
            required().forEach(kind -> rare.put(kind, seedsThatMet.getOrDefault(kind, 0L)));
            rare.values().removeIf(met -> met >= seeds / SEEDS_PER_SIGHTING);
        }
        return rare;
    }
}
