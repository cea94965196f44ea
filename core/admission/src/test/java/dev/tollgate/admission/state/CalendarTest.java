package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dates are given in hours from the true one. */
class CalendarTest {
    private static final long TODAY_MS = 1_000_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    private final Timeline time = new Timeline(0);

    /** A new leader's machine has a wrong date, and also runs the agent that answers first. */
    @ParameterizedTest
    @CsvSource({"3, 3, 48", "2, 2, 48", "2, 2, -48", "5, 2, 9600", "12, 12, 48"})
    void oneMachineIsOutvoted(int sites, int answering, int wrong) {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> sites);
        for (int site = 0; site < answering; site++) {
            calendar.heard(site, dateMs(site == 0 ? wrong : 0));
            calendar.read(dateMs(wrong));
            assertThat(calendar.dateMs()).as("the date at echo %d", site + 1).isEqualTo(dateMs(0));
            for (int second = 0; second < 3; second++) {
                pass(calendar, 1, wrong);
                assertThat(calendar.dateMs())
                        .as("the date after %d echoes", site + 1)
                        .isEqualTo(dateMs(0));
            }
            for (int heard = 0; heard <= site; heard++) {
                calendar.heard(heard, dateMs(heard == 0 ? wrong : 0));
            }
        }
        assertThat(calendar.knownFrom()).isLessThanOrEqualTo(time.now());
        assertThat(calendar.errorMs()).isEqualTo(wrong * HOUR_MS);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            all agree after an outage                | 2 | -72 | 0  | 0 0       | 0
            one site of two is ahead after it        | 2 | -72 | 48 | 48 0      | 0
            or behind the log                        | 2 | -5  | 0  | 0 -48     | 0
            one site alone does not move the log     | 2 | -5  | 48 | 48        | -5
            nor does this machine alone              | 2 | 0   | 48 |           | 0
            the two nearest sites are wrong          | 5 | -72 | 48 | 48 48 0 0 0 | 0
            the log is wrong                         | 2 | 48  | 0  | 0 0       | 0
            an only site goes with this machine      | 1 | -72 | 0  | 0         | 0
            but not against it                       | 1 | 0   | 0  | 48        | 0
            agents of the last release tell no date  | 2 | -72 | 0  | none none | 0
            """)
    void theSitesAndTheLogDecide(String name, int sites, int logged, int own, String votes, int expected) {
        Calendar calendar = new Calendar(dateMs(logged), time, () -> sites);
        int site = 0;
        for (String vote : votes == null ? new String[0] : votes.split(" ", -1)) {
            calendar.heard(site++, vote.equals("none") ? null : dateMs(Integer.parseInt(vote)));
            calendar.read(dateMs(own));
            assertThat(calendar.dateMs()).isIn(dateMs(logged), dateMs(expected));
        }
        pass(calendar, 1, own);
        assertThat(calendar.dateMs()).isEqualTo(dateMs(expected));
    }

    /** Two of six sites are wrong and answer first. The others answer after that many seconds, and are later cut off. */
    @ParameterizedTest
    @CsvSource({"48, 0, 0", "-72, 0, 0", "48, 0, 3", "-72, 0, 3", "48, 48, 0", "-72, -72, 3"})
    void theNearestSitesDoNotMoveTheDate(int wrong, int own, int lateS) {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> 6);
        calendar.read(dateMs(own));
        for (int second = 0; second < 30; second++) {
            int answering = second >= lateS && second < 10 ? 6 : 2;
            for (int site = 0; site < answering; site++) {
                calendar.heard(site, dateMs(site < 2 ? wrong : 0));
                calendar.read(dateMs(own));
                assertThat(calendar.dateMs()).as("in second %d", second).isEqualTo(dateMs(0));
            }
            pass(calendar, 1, own);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 48", "0, -96", "48, 0"})
    void afterAnOutageAFewSitesMoveItOnButNotPastThisMachine(int theirs, int own) {
        Calendar calendar = new Calendar(dateMs(-72), time, () -> 6);
        calendar.heard(0, dateMs(theirs));
        calendar.heard(1, dateMs(theirs));
        pass(calendar, 1, own);
        assertThat(calendar.dateMs()).isEqualTo(dateMs(0));
    }

    @Test
    void aMachineCannotCreepAwayInSmallSteps() {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> 2);
        for (long aheadMs = 0; aheadMs < HOUR_MS; aheadMs += 20_000) {
            time.moveTo(time.now() + Timeline.SECOND);
            calendar.heard(0, dateMs(0) + aheadMs);
            calendar.heard(1, dateMs(0));
            calendar.review();
            calendar.read(dateMs(0) + aheadMs);
        }
        assertThat(calendar.dateMs()).isEqualTo(dateMs(0));
    }

    @Test
    void aJumpOfTheMonotonicClockMovesNoDate() {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> 3);
        calendar.read(TODAY_MS);
        time.moveTo(100_000 * Timeline.SECOND);
        calendar.read(TODAY_MS + 100);
        assertThat(calendar.dateMs()).isEqualTo(TODAY_MS + 100);
    }

    @Test
    void aJumpTooShortToNoticeLetsInNoDateThatIsTooFarAhead() {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> 2);
        calendar.heard(0, TODAY_MS);
        calendar.heard(1, TODAY_MS);
        calendar.read(TODAY_MS);
        time.moveTo(4 * Timeline.SECOND);
        calendar.read(TODAY_MS + 33_000);
        assertThat(calendar.dateMs()).isBetween(TODAY_MS, TODAY_MS + 30_000);
    }

    /** One machine of two gains 20 s before each of its elections. */
    @Test
    void norCanItCreepAwayFromOneElectionToTheNext() {
        long loggedMs = TODAY_MS;
        for (long aheadMs = 20_000; aheadMs <= 100_000; aheadMs += 20_000) {
            Calendar calendar = new Calendar(loggedMs, time, () -> 2);
            calendar.read(dateMs(0) + aheadMs);
            calendar.heard(0, dateMs(0) + aheadMs);
            calendar.heard(1, dateMs(0));
            calendar.read(dateMs(0) + aheadMs);
            loggedMs = calendar.dateMs();
        }
        assertThat(loggedMs - dateMs(0)).isLessThanOrEqualTo(30_000);
    }

    /** In the second row, only the wrong machine's own site answers. */
    @ParameterizedTest
    @CsvSource({"2, 2, 20000", "3, 1, 20000", "2, 2, 3000", "2, 2, -20000", "2, 2, -3000"})
    void norThroughElectionsThatTakeTime(int sites, int answering, long stepMs) {
        long loggedMs = TODAY_MS;
        for (int election = 1; election <= 20; election++) {
            time.moveTo(time.now() + Timeline.SECOND / 2);
            Calendar calendar = new Calendar(loggedMs, time, () -> sites);
            for (int second = 0; second < 30; second++) {
                long ownMs = dateMs(0) + election * stepMs;
                calendar.read(ownMs);
                for (int site = 0; site < answering; site++) {
                    calendar.heard(site, site == 0 ? ownMs : dateMs(0));
                }
                calendar.review();
                calendar.read(ownMs);
                loggedMs = calendar.dateMs();
                assertThat(loggedMs - dateMs(0)).as("in term %d", election).isBetween(-30_000L, 30_000L);
                time.moveTo(time.now() + (second < 29 ? Timeline.SECOND : 0));
            }
        }
    }

    /** A process that has just started must first connect to the sites. */
    @Test
    void afterAnOutageNothingIsLoggedBeforeFarSitesCanHaveAnswered() {
        Calendar calendar = new Calendar(dateMs(-72), time, () -> 3);
        calendar.heard(0, dateMs(0));
        pass(calendar, 2, 0);
        assertThat(calendar.knownFrom()).isGreaterThan(time.now());

        calendar.heard(1, dateMs(0));
        calendar.read(dateMs(0));
        assertThat(calendar.knownFrom()).isLessThanOrEqualTo(time.now());
        assertThat(calendar.dateMs()).isEqualTo(dateMs(0));
    }

    /** Four sites of six are right, and cut off. */
    @Test
    @KnownBug("NEW216")
    void aNewLeaderThatSharesTheNearestSitesErrorDoesNotMoveTheDate() {
        Calendar calendar = new Calendar(TODAY_MS, time, () -> 6);
        calendar.heard(0, dateMs(48));
        calendar.heard(1, dateMs(48));
        pass(calendar, 1, 48);
        assertThat(calendar.dateMs() - dateMs(0)).as("the date's error in ms").isZero();
    }

    /** The log's date is 8 s old at each election, and one machine of two has lost 5 s since the last. */
    @Test
    @KnownBug("NEW217")
    void aMachineCannotCreepBehindInStepsThatAnIdleLogHides() {
        long loggedMs = TODAY_MS;
        long errorMs = 0;
        for (int election = 1; election <= 20; election++) {
            time.moveTo(time.now() + 8 * Timeline.SECOND);
            Calendar calendar = new Calendar(loggedMs, time, () -> 2);
            long ownMs = dateMs(0) - election * 5000L;
            calendar.heard(0, ownMs);
            calendar.heard(1, dateMs(0));
            calendar.read(ownMs);
            loggedMs = calendar.dateMs();
            errorMs = loggedMs - dateMs(0);
        }
        assertThat(errorMs).as("the date's error in ms").isBetween(-30_000L, 30_000L);
    }

    private void pass(Calendar calendar, int seconds, int own) {
        time.moveTo(time.now() + seconds * Timeline.SECOND);
        calendar.review();
        calendar.read(dateMs(own));
    }

    private long dateMs(int hours) {
        return TODAY_MS + hours * HOUR_MS + time.now() / Timeline.MILLISECOND;
    }
}
