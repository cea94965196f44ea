package dev.tollgate.testbed.faults;

import dev.tollgate.model.InvalidInputException;
import java.util.List;

/** Every fault test, by name. */
public final class Scenarios {
    public static final List<Scenario> ALL = List.of(
            new Scenario("tour", "one fault of each main kind, quickly", Mixes::tour),
            new Scenario("leaders", "each leader is killed, paused and cut off", Outages::leaders),
            new Scenario("agents", "agents are killed and paused, and whole sites paused", Outages::agents),
            new Scenario("one-way", "links fail in one direction, and leaders go mute or deaf", Outages::oneWayCuts),
            new Scenario("disks", "replicas come back with old, empty and torn disks", DiskLosses::all),
            new Scenario("blackout", "every node is killed at once, three times", Outages::blackouts),
            new Scenario(
                    "five-replicas",
                    "two of five replicas lose their disks, and three pause",
                    asked -> asked.withReplicas(5),
                    Outages::fiveReplicas),
            new Scenario(
                    "clock-jumps",
                    "every node's date jumps by up to a year",
                    asked -> asked.withClocks(Clocks.Mode.WALL),
                    Outages::clockJumps),
            new Scenario(
                    "clock-rates",
                    "monotonic clocks are up to a day apart, and run fast or slow",
                    asked -> asked.withClocks(Clocks.Mode.ALL),
                    Outages::clockRates),
            new Scenario(
                    "lowered",
                    "a lent site shrinks, its owner dies, and the borrower elects a leader",
                    LostLoans::loweredCapacity),
            new Scenario("fence", "a cell dies with loans, and is fenced", Contention::fence),
            new Scenario(
                    "grab",
                    "a cell at each site, all wanting five times one cheap link",
                    Conditions::withCellAtEachSite,
                    Contention::grab),
            new Scenario("site-crashes", "20 sites crash in the middle of placements", Recoveries::siteCrashes),
            new Scenario(
                    "peak",
                    "each leader is killed at four times the traffic",
                    asked -> asked.withRateTimes(4).withPlainValues(),
                    Recoveries::leadersAtPeak),
            new Scenario(
                    "region",
                    "a continent is cut off for 30 s",
                    Conditions::withPlainValues,
                    stage -> Recoveries.regionCutOff(stage, 30)),
            new Scenario(
                    "continent",
                    "a continent is cut off for 5 minutes",
                    Conditions::withPlainValues,
                    stage -> Recoveries.regionCutOff(stage, 300)),
            new Scenario(
                    "mix",
                    "12 rounds of overlapping faults of every kind, drawn from the seed",
                    asked -> asked.withClocks(Clocks.Mode.WALL),
                    Mixes::random));

    private Scenarios() {}

    public static Scenario named(String name) {
        List<String> names = ALL.stream().map(Scenario::name).toList();
        if (!names.contains(name)) {
            throw new InvalidInputException(
                    "SCENARIO", "is '" + name + "'. Use one of: " + String.join(", ", names) + ".");
        }
        return ALL.get(names.indexOf(name));
    }
}
