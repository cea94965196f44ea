package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Holding;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.ReportedDatesAreTrue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What reports make of outages, and of events that were logged while the date was unknown. */
class ReportedTimeTest {
    private static final long HOUR_MS = 3_600_000;

    private final Regions regions = new Regions();
    private final World world = regions.stage.world;
    private final ReplicaGroup cell = world.group(NA);
    private final List<Event> events = new ArrayList<>();
    private final List<Long> admittedAtMs = new ArrayList<>();

    ReportedTimeTest() {
        regions.stage.watch(new Watcher() {
            @Override
            public void recorded(int home, Event event) {
                if (home == NA) {
                    events.add(event);
                }
            }
        });
    }

    /** Nothing measures an outage in which every agent restarts. The dates around it may still leave it no room. */
    @ParameterizedTest
    @CsvSource({
        "36, true true",
        "0 36, true undated true",
        "36 0, true undated true",
        "36 0 72, true undated undated true",
        "0 0, true true true"
    })
    void anEventAfterAnOutageAndACutIsReportedOnItsOwnDayOrOnNone(String outagesInHours, String expected) {
        admitAroundOutages(outagesInHours, 0, true);

        assertThat(reportedDates()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {-36, 2, 720})
    void anOutageIsCorrectedThoughTheNextLeadersDateIsWrong(int errorH) {
        admitAroundOutages("36", errorH, true);

        assertThat(reportedDates()).isEqualTo("true true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"36 0", "0 36", "36 5 72"})
    void anAgentThatOutlivesALeaderDatesThatLeadersEvents(String outagesInHours) {
        world.setSlowAgentRate(1); // The seeds have agents that are 1% slow, and allow for that.
        admitAroundOutages(outagesInHours, 2, false);

        assertThat(reportedDates()).matches("true( true)+");
    }

    @Test
    void eventsAreUndatedWhileTheDoubtLasts() {
        admit(30);
        regions.cutOff(NA);
        outage(36, true);
        admit(30);

        assertThat(reportedDates()).isEqualTo("true undated");
    }

    @ParameterizedTest
    @CsvSource({"30, 168, false", "30, 168, true", "7200, 168, false", "7200, 168, true", "7200, 1, false"})
    void aLeaseDoesNotCountForAnOutageThatOutlastsIt(int leaseS, int outageH, boolean cutOff) {
        String id = admit(leaseS);
        if (cutOff) {
            regions.cutOff(NA);
        }
        outage(outageH, true);
        regions.complete(id);
        heal();

        assertThat(3600 * coreHours()).isCloseTo(Math.min(leaseS, 3600 * outageH) + 10, within(10.0));
    }

    @Test
    void norForAPauseOfTheLeader() {
        String id = admit(30);
        cell.leader().pause();
        regions.stage.runFor(600);
        cell.leader().resume();
        regions.stage.runFor(5);
        regions.complete(id);

        assertThat(3600 * coreHours()).isCloseTo(35, within(5.0));
    }

    @Test
    void theSeedsCatchALeaderThatStatesNoStep() {
        assertCaught(stated -> new Entry.TimeStated(
                stated.resumes(), 0, stated.resumedAtMs(), stated.knowsDate(), stated.marks(), stated.guessed()));
    }

    @Test
    void theSeedsCatchALeaderThatIsAlwaysSureOfTheDate() {
        assertCaught(stated -> new Entry.TimeStated(
                stated.resumes(), stated.stepMs(), stated.resumedAtMs(), true, List.of(), stated.guessed()));
    }

    private static void assertCaught(UnaryOperator<Entry.TimeStated> bug) {
        assertThat(LongStream.range(0, 200)
                        .map(half -> 2 * half + 1)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                Simulation.withWrongDates(seed),
                                ReportedDatesAreTrue.class,
                                PlantedBugs.inEntries(entry ->
                                        entry instanceof Entry.TimeStated stated ? bug.apply(stated) : entry))))
                .isTrue();
    }

    /** The agents restart in the first outage at least, so that no clock spans it. */
    private void admitAroundOutages(String outagesInHours, int leadersErrorH, boolean agentsAlwaysRestart) {
        admit(30);
        regions.cutOff(NA);
        boolean agentsRestart = true;
        for (String hours : outagesInHours.split(" ", -1)) {
            outage(Integer.parseInt(hours), agentsRestart, leadersErrorH);
            admit(30);
            agentsRestart = agentsAlwaysRestart;
        }
        heal();
        cell.leader().crash();
        cell.restore();
    }

    private String admit(int leaseS) {
        String id = regions.admit(regions.pinned(NA, "na1", 1).withLeaseS(leaseS));
        admittedAtMs.add(world.wallMs());
        return id;
    }

    private void outage(int hours, boolean agentsRestart) {
        outage(hours, agentsRestart, 0);
    }

    private void outage(int hours, boolean agentsRestart, int leadersErrorH) {
        cell.leader().crash();
        world.moveDateOn(Duration.ofHours(hours));
        for (int site = 0; site < 4 && agentsRestart; site++) {
            world.setSiteDown(site, true);
            world.setSiteDown(site, false);
        }
        cell.restore();
        cell.elect(0, 0);
        cell.leader().jumpWallClock(leadersErrorH * HOUR_MS);
        regions.stage.runFor(10);
    }

    private void heal() {
        world.network().heal();
        regions.stage.runFor(30);
    }

    /** For each admission, whether it is reported within a minute of its true time. */
    private String reportedDates() {
        Chronology chronology = cell.books().dates().chronology();
        return String.join(
                " ",
                IntStream.range(0, admittedAtMs.size())
                        .mapToObj(place -> {
                            Event event = chronology.correct(
                                    regions.stage.admitted.get(place).event());
                            long errorMs = event.time().toEpochMilli() - admittedAtMs.get(place);
                            return chronology.isUndated(event) ? "undated" : "" + (Math.abs(errorMs) < 60_000);
                        })
                        .toList());
    }

    private double coreHours() {
        Chronology chronology = cell.books().dates().chronology();
        Event.Amend topology =
                new Event.Amend(1, Instant.EPOCH, regions.estate().charter());
        Map<String, Event.Admit> admissions = new HashMap<>();
        Meter meter = new Meter(Meter.Mark.START, topology, Holding.Cache.NONE, admissions::get, chronology);
        Sheet ofAllTenants = new Sheet(Grouping.TENANT);
        for (Event logged : events) {
            Event event = chronology.correct(logged);
            if (event instanceof Event.Admit admit) {
                admissions.put(admit.id(), admit);
            }
            Posting posting = meter.add(event);
            if (posting != null) {
                ofAllTenants.book(posting, null, chronology);
            }
        }
        return ofAllTenants.account(null, null).coreHours;
    }
}
