package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.DAY_MS;
import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Chronology;
import dev.tollgate.model.Chronology.Period;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventDatesTest {
    private static final long HOUR = 3_600_000;
    private static final Entry.TimeStated RESUMES_IN_DOUBT = stated(true, 0, null, false);

    @Test
    void anOutageOrAPauseMovesNoEventThatHadAKnownDate() {
        Chronology chronology = EventDates.NONE
                .with(stated(true, 0, null, true), 5, HOUR, HOUR)
                .with(stated(true, 0, null, true), 9, 2 * HOUR, 4 * HOUR)
                .with(stated(false, HOUR, null, true), 12, 5 * HOUR, 6 * HOUR)
                .chronology();

        assertThat(chronology.dateCorrections()).isEmpty();
        assertThat(chronology.undated()).isEmpty();
        assertThat(chronology.outages())
                .containsExactly(new Period(2 * HOUR, 4 * HOUR), new Period(5 * HOUR, 6 * HOUR));
    }

    @Test
    void aDateThatIsFoundInTwoStepsCorrectsEachEventByWhatItLacked() {
        Chronology chronology = EventDates.NONE
                .with(RESUMES_IN_DOUBT, 5, HOUR, HOUR)
                .with(stated(false, 24 * HOUR, null, false), 7, 2 * HOUR, 26 * HOUR)
                .with(stated(false, 12 * HOUR, null, true), 9, 27 * HOUR, 39 * HOUR)
                .chronology();

        assertThat(chronology)
                .isEqualTo(new Chronology(
                        List.of(new DateCorrection(5, 7, 36 * HOUR), new DateCorrection(7, 9, 12 * HOUR)),
                        List.of(new Period(HOUR, 37 * HOUR)),
                        List.of(),
                        List.of()));
    }

    @Test
    void aMeasureThatComesAfterTheLeadersFirstEventsStillDatesThoseOfTheLast() {
        EventDates twice =
                EventDates.NONE.with(RESUMES_IN_DOUBT, 5, HOUR, HOUR).with(RESUMES_IN_DOUBT, 7, 2 * HOUR, 2 * HOUR);
        Entry.TimeStated learns = stated(false, 10 * HOUR, null, true);

        Chronology measured = twice.with(stated(false, 0, 5 * HOUR, false), 8, 2 * HOUR, 2 * HOUR)
                .with(learns, 9, 3 * HOUR, 13 * HOUR)
                .chronology();

        assertThat(measured.dateCorrections()).startsWith(new DateCorrection(5, 7, 7 * HOUR));
        assertThat(measured.outages()).containsExactly(new Period(HOUR, 8 * HOUR), new Period(9 * HOUR, 12 * HOUR));
        assertThat(measured.undated()).isEmpty();
        assertThat(twice.with(learns, 9, 3 * HOUR, 13 * HOUR).chronology().undated())
                .containsExactly(new Period(11 * HOUR - 1, 12 * HOUR));
    }

    @Test
    void anOutageBeginsAtTheLastDateBeforeTheFirstElectionThoughALeaderThenWaitsForWitnesses() {
        TwoCells cells = new TwoCells(FeatureLevel.FIVE);
        cells.dateMs = DAY_MS;
        cells.apply(stated(true, 0, null, true));
        for (int epoch = 2; epoch <= 3; epoch++) {
            cells.ledger.apply(Batch.opening(epoch, 0));
            cells.ledger.apply(new Batch(epoch, 1, epoch * DAY_MS, List.of(new Entry.Barrier())));
        }
        cells.ledger.apply(new Batch(3, 2, 4 * DAY_MS, List.of(stated(true, 0, null, true))));

        assertThat(cells.ledger.books().dates().chronology().outages()).endsWith(new Period(DAY_MS, 4 * DAY_MS));
    }

    @Test
    void aJumpInADoubtOfLevelFourLeavesItsEventsUndated() {
        TwoCells cells = new TwoCells(FeatureLevel.FOUR);
        cells.dateMs = 10 * DAY_MS;
        cells.apply(admit("early", "fra", 1, 1, null, 0));
        long early = cells.ledger.books().lastSeq();
        cells.dateMs = 40 * DAY_MS;
        cells.apply(new Entry.Barrier());

        assertThat(cells.ledger.books().dates().chronology().guessed())
                .endsWith(new DateCorrection(0, early, 30 * DAY_MS));
    }

    @Test
    void replicasThatGuessedDifferentlyAgreeFromTheFirstStatementOn() {
        List<DateCorrection> leaders = List.of(new DateCorrection(0, 3, HOUR));
        Entry.TimeStated first = new Entry.TimeStated(true, 0, null, true, List.of(), leaders);
        EventDates other = new EventDates(
                List.of(new EventDates.Span(4, HOUR, 0)), List.of(new DateCorrection(1, 2, -HOUR)), null);

        EventDates agreed = other.with(first, 5, HOUR, HOUR);

        assertThat(agreed).isEqualTo(EventDates.NONE.with(first, 5, HOUR, HOUR));
        assertThat(agreed.chronology().guessed()).isEqualTo(leaders);
        assertThat(agreed.revision()).isGreaterThan(other.revision());
    }

    @Test
    void theDigestTellsWhetherAnOutageWasNoted() {
        TwoCells one = new TwoCells(FeatureLevel.FIVE);
        TwoCells other = new TwoCells(FeatureLevel.FIVE);
        one.dateMs = other.dateMs = DAY_MS;
        one.apply(stated(true, 0, null, true));
        other.apply(stated(false, 0, null, true));

        assertThat(one.ledger.digest()).isNotEqualTo(other.ledger.digest());
    }

    private static Entry.TimeStated stated(boolean resumes, long stepMs, Long resumedAtMs, boolean knowsDate) {
        return new Entry.TimeStated(resumes, stepMs, resumedAtMs, knowsDate, List.of(), List.of());
    }
}
