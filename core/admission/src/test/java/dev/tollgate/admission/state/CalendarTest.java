package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.ProvenDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dates are given in hours from the true one. A site's agent has run since time 0, unless a test restarts it. */
class CalendarTest {
    private static final long TODAY_MS = 1_000_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    private final Timeline time = new Timeline(0);
    private long restarts;

    /** A new leader's machine has a wrong date, and also runs the agent that answers first. */
    @ParameterizedTest
    @CsvSource({"3, 3, 48", "2, 2, 48", "2, 2, -48", "5, 2, 9600", "12, 12, 48"})
    void oneMachinesWrongDateMovesNothingAndIsReported(int sites, int answering, int wrong) {
        Calendar calendar = successorOf(settled(sites), sites);
        for (int heard = 1; heard <= answering; heard++) {
            for (int second = 0; second < 3; second++) {
                for (int site = 0; site < heard; site++) {
                    hear(calendar, site, dateMs(site == 0 ? wrong : 0));
                }
                pass(calendar, 1, wrong);
                assertThat(calendar.dateMs()).as("after %d echoes", heard).isCloseTo(dateMs(0), within(1L));
                assertBoundsHold(calendar);
            }
        }
        assertThat(calendar.knownFrom()).isLessThanOrEqualTo(time.now());
        assertThat(calendar.errorMs()).isCloseTo(wrong * HOUR_MS, within(1000L));
    }

    /** The log has a date, but no anchor on an agent that still runs. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            all agree after an outage                | 2 | -72 | 0  | 0 0         | 0   | false
            one site of two is ahead after it        | 2 | -72 | 48 | 48 0        | 0   | true
            one that is behind the log is wrong      | 2 | -5  | 0  | 0 -48       | 0   | false
            one site alone does not move the log     | 2 | -5  | 48 | 48          | -5  | true
            nor does this machine alone              | 2 | 0   | 48 |             | 0   | true
            the two nearest sites are wrong          | 5 | -72 | 48 | 48 48 0 0 0 | 0   | false
            two sites of six prove nothing           | 6 | -72 | 0  | 0 0         | -72 | true
            the log is wrong                         | 2 | 48  | 0  | 0 0         | 0   | false
            an only site goes with this machine      | 1 | -72 | 0  | 0           | 0   | false
            but not against it                       | 1 | 0   | 0  | 48          | 0   | true
            """)
    void onlyMostSitesMoveTheLogsDate(
            String name, int sites, int logged, int own, String reports, int expected, boolean inDoubt) {
        Calendar calendar = unanchored(logged, sites);
        int site = 0;
        for (String report : reports == null ? new String[0] : reports.split(" ", -1)) {
            hear(calendar, site++, dateMs(Integer.parseInt(report)));
            calendar.read(dateMs(own));
            assertThat(calendar.dateMs()).isIn(dateMs(logged), dateMs(expected));
        }
        pass(calendar, 1, own);
        assertThat(calendar.dateMs()).isEqualTo(dateMs(expected));
        assertThat(calendar.isInDoubt()).isEqualTo(inDoubt);
        assertBoundsHold(calendar);
    }

    /** Two of six sites are wrong and answer first. The others answer after that many seconds, and are later cut off. */
    @ParameterizedTest
    @CsvSource({"48, 0, 0", "-72, 0, 0", "48, 0, 3", "-72, 0, 3", "48, 48, 0", "48, 48, 3", "-72, -72, 3"})
    void theNearestSitesDoNotMoveTheDate(int wrong, int own, int lateS) {
        Calendar calendar = unanchored(0, 6);
        calendar.read(dateMs(own));
        for (int second = 0; second < 30; second++) {
            int answering = second >= lateS && second < 10 ? 6 : 2;
            for (int site = 0; site < answering; site++) {
                hear(calendar, site, dateMs(site < 2 ? wrong : 0));
                calendar.read(dateMs(own));
                assertThat(calendar.dateMs()).as("in second %d", second).isEqualTo(dateMs(0));
            }
            pass(calendar, 1, own);
        }
    }

    /** Four sites of six are right, and cut off. */
    @Test
    void aNewLeaderThatSharesTheNearestSitesErrorDoesNotMoveTheDate() {
        Calendar calendar = unanchored(0, 6);
        hear(calendar, 0, dateMs(48));
        hear(calendar, 1, dateMs(48));
        pass(calendar, 1, 48);
        assertThat(calendar.dateMs() - dateMs(0)).as("the date's error in ms").isZero();
        assertBoundsHold(calendar);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 48", "0, -96", "48, 0", "48, 48"})
    void afterAnOutageOneAgentsMonotonicClockTellsTheDateWhateverTheWallClocksSay(int theirs, int own) {
        Calendar before = settled(6);
        time.moveTo(time.now() + 72 * 3600 * Timeline.SECOND);
        Calendar calendar = successorOf(before, 6);
        hear(calendar, 0, dateMs(theirs));
        pass(calendar, 1, own);
        assertBoundsHold(calendar);
        assertThat(calendar.doubtMs()).isCloseTo(72 * HOUR_MS / 50, within(1000L));
    }

    @Test
    void anAgentThatHasRestartedProvesNoTime() {
        Calendar before = settled(6);
        time.moveTo(time.now() + 72 * 3600 * Timeline.SECOND);
        restarts++;
        Calendar calendar = successorOf(before, 6);
        hear(calendar, 0, dateMs(0));
        pass(calendar, 3, 0);
        assertThat(calendar.dateMs()).isEqualTo(dateMs(-72));
        assertThat(calendar.doubtMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aLeaderThatHeardNobodyPassesTheAnchorsOn() {
        Calendar deaf = successorOf(settled(2), 2);
        pass(deaf, 20, 0);
        time.moveTo(time.now() + 3600 * Timeline.SECOND);
        Calendar calendar = successorOf(deaf, 2);
        hear(calendar, 1, dateMs(48));
        pass(calendar, 1, 48);
        assertThat(calendar.dateMs()).isCloseTo(dateMs(0), within(40_000L));
    }

    @Test
    void withOneSiteOfTwoDeadTheOthersAgentsCarryTheDateThroughRestartsAndElections() {
        Calendar calendar = settled(2);
        for (int election = 0; election < 20; election++) {
            time.moveTo(time.now() + 8 * Timeline.SECOND);
            calendar = successorOf(calendar, 2);
            hear(calendar, 0, dateMs(48));
            pass(calendar, 1, 48);
            restarts++;
            hear(calendar, 0, dateMs(48));
            pass(calendar, 11, 48);
            hear(calendar, 0, dateMs(48));
            assertBoundsHold(calendar);
        }
        assertThat(calendar.doubtMs()).isLessThan(10_000);
    }

    @Test
    void aMachineCannotCreepAwayInSmallSteps() {
        Calendar calendar = settled(2);
        for (long aheadMs = 0; aheadMs < HOUR_MS; aheadMs += 20_000) {
            time.moveTo(time.now() + Timeline.SECOND);
            hear(calendar, 0, dateMs(0) + aheadMs);
            hear(calendar, 1, dateMs(0));
            calendar.review();
            calendar.read(dateMs(0) + aheadMs);
        }
        assertThat(calendar.dateMs()).isCloseTo(dateMs(0), within(25L));
    }

    @Test
    void aJumpOfTheMonotonicClockMovesNoDate() {
        Calendar calendar = settled(3);
        time.moveTo(100_000 * Timeline.SECOND);
        calendar.read(TODAY_MS + 100);
        assertThat(calendar.dateMs()).isEqualTo(TODAY_MS + 100);
        assertThat(calendar.bounds().earliestMs()).isLessThanOrEqualTo(TODAY_MS + 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aShortJumpOfTheMonotonicClockLetsInNoDateThatIsTooFarAhead(int jumpS) {
        Calendar calendar = settled(2);
        time.moveTo(jumpS * Timeline.SECOND);
        calendar.read(TODAY_MS + 33_000);
        assertThat(calendar.dateMs()).isBetween(TODAY_MS, TODAY_MS + 30_000);
    }

    /** One machine of two gains 20 s before each of its elections. The log has only batches' dates, as in an upgrade. */
    @Test
    void aMachineCannotCreepAheadAcrossElectionsBeforeAnyDateIsProven() {
        long loggedMs = TODAY_MS;
        for (long aheadMs = 20_000; aheadMs <= 100_000; aheadMs += 20_000) {
            Calendar calendar = new Calendar(loggedMs, null, time, () -> 2);
            calendar.read(dateMs(0) + aheadMs);
            hear(calendar, 0, dateMs(0) + aheadMs);
            hear(calendar, 1, dateMs(0));
            calendar.read(dateMs(0) + aheadMs);
            loggedMs = calendar.dateMs();
        }
        assertThat(loggedMs - dateMs(0)).isLessThanOrEqualTo(30_000);
    }

    @Test
    void aMachineThatIsBehindDoesNotTakeTheDateBackBeforeAnyIsProven() {
        Calendar calendar = new Calendar(dateMs(0), null, time, () -> 2);
        hear(calendar, 0, dateMs(-48));
        hear(calendar, 1, dateMs(0));
        pass(calendar, 1, -48);
        assertThat(calendar.dateMs()).isEqualTo(dateMs(0));
    }

    /** In the second row, only the wrong machine's own site answers. */
    @ParameterizedTest
    @CsvSource({"2, 2, 20000", "3, 1, 20000", "2, 2, 3000", "2, 2, -20000", "2, 2, -3000"})
    void aMachineCannotCreepAwayThroughElectionsThatTakeTime(int sites, int answering, long stepMs) {
        Calendar calendar = settled(sites);
        for (int election = 1; election <= 20; election++) {
            time.moveTo(time.now() + Timeline.SECOND / 2);
            calendar = successorOf(calendar, sites);
            for (int second = 0; second < 30; second++) {
                long ownMs = dateMs(0) + election * stepMs;
                calendar.read(ownMs);
                for (int site = 0; site < answering; site++) {
                    hear(calendar, site, site == 0 ? ownMs : dateMs(0));
                }
                calendar.review();
                calendar.read(ownMs);
                assertThat(calendar.dateMs() - dateMs(0))
                        .as("in term %d", election)
                        .isBetween(-30_000L, 30_000L);
                time.moveTo(time.now() + (second < 29 ? Timeline.SECOND : 0));
            }
        }
    }

    /** The log's date is 8 s old at each election, and one machine of two has lost 5 s since the last. */
    @Test
    void aMachineCannotCreepBehindInStepsThatAnIdleLogHides() {
        Calendar calendar = settled(2);
        for (int election = 1; election <= 20; election++) {
            time.moveTo(time.now() + 8 * Timeline.SECOND);
            calendar = successorOf(calendar, 2);
            long ownMs = dateMs(0) - election * 5000L;
            hear(calendar, 0, ownMs);
            hear(calendar, 1, dateMs(0));
            calendar.read(ownMs);
        }
        assertThat(calendar.dateMs() - dateMs(0)).as("the date's error in ms").isBetween(-2000L, 0L);
        assertThat(calendar.doubtMs()).isLessThan(2000);
    }

    /** A process that has just started must first connect to the sites. */
    @Test
    void afterAnOutageNothingIsLoggedBeforeFarSitesCanHaveAnswered() {
        Calendar calendar = unanchored(-72, 3);
        hear(calendar, 0, dateMs(0));
        pass(calendar, 2, 0);
        assertThat(calendar.knownFrom()).isGreaterThan(time.now());

        hear(calendar, 1, dateMs(0));
        calendar.read(dateMs(0));
        assertThat(calendar.knownFrom()).isLessThanOrEqualTo(time.now());
        assertThat(calendar.dateMs()).isEqualTo(dateMs(0));
    }

    @Test
    void aCellInDoubtBeginsADayThatAnotherHasProven() {
        Calendar calendar = unanchored(-72, 6);
        calendar.reachedElsewhere(dateMs(-5));
        calendar.read(dateMs(0));
        assertThat(calendar.dateMs()).isEqualTo(dateMs(-5));
        assertThat(calendar.isInDoubt()).isTrue();
    }

    /** A leader that has just heard the true date from every site. */
    private Calendar settled(int sites) {
        Calendar calendar = new Calendar(dateMs(0), null, time, () -> sites);
        for (int site = 0; site < sites; site++) {
            hear(calendar, site, dateMs(0));
        }
        calendar.read(dateMs(0));
        return calendar;
    }

    private void hear(Calendar calendar, int site, long dateMs) {
        calendar.heard(site, new ClockReading(100 * restarts + site, time.now(), dateMs), time.now());
    }

    private Calendar unanchored(int logged, int sites) {
        return new Calendar(
                dateMs(logged), new ProvenDate(DateBounds.ofMs(dateMs(logged)), List.of()), time, () -> sites);
    }

    private Calendar successorOf(Calendar last, int sites) {
        return new Calendar(last.dateMs(), last.prove(), time, () -> sites);
    }

    private void assertBoundsHold(Calendar calendar) {
        assertThat(dateMs(0))
                .isBetween(calendar.bounds().earliestMs(), calendar.bounds().latestMs());
    }

    private void pass(Calendar calendar, int seconds, int own) {
        for (int second = 0; second < seconds; second++) {
            time.moveTo(time.now() + Timeline.SECOND);
            calendar.review();
            calendar.read(dateMs(own));
        }
    }

    private long dateMs(int hours) {
        return TODAY_MS + hours * HOUR_MS + time.now() / Timeline.MILLISECOND;
    }
}
