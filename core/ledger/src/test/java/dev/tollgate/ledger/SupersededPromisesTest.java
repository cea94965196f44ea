package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The query q holds 60 cores for 100 s. A step is a number of seconds, or a verb, an ID and optionally a holder's name. The
 * verb {@code less} replaces the last query by one of 20 cores, also for 100 s, under that ID.
 */
class SupersededPromisesTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        renewing the replacement frees nothing        | a | less:r:a renew:r                          | 60
        completing the replacement frees nothing      | a | less:r:a complete:r:a                     | 60
        resuming the replacement frees nothing        |   | less:r resume:r:b renew:r cancel:r        | 60
        the holder completes the old query            | a | less:r:a complete:q:a                     | 20
        the holder cancels the old query              | a | less:r:a cancel:q:a                       | 20
        the holder goes by its replacement's name     | a | less:r:a2 complete:q:a2                   | 20
        another holder's name frees nothing           | a | less:r:a2 complete:q:b cancel:q:b         | 60
        an ending with no name frees a plain query    |   | less:r:a complete:q                       | 20
        but not one whose holder has a name           | a | less:r:a complete:q cancel:q              | 60
        no name speaks for a query that bore none     |   | less:r complete:q:b cancel:q:b            | 60
        nor a stranger's, if its replacement has one  |   | less:r:a complete:q:b cancel:q:b          | 60
        a shared query's client frees its room        |   | less:r:a complete:q:no_name               | 20
        a sharing client frees a named query's room   | a | less:r:b complete:q:no_name               | 20
        a plain query goes by its replacement's name  |   | less:r:a complete:q:a                     | 20
        the old promise has not quite run out         | a | 50 less:r:a 49 renew:r                    | 60
        the old promise runs out                      | a | 50 less:r:a 51                            | 20
        ending a later query leaves an earlier one    | a | less:r:a less:s:a complete:r:a complete:s | 60
        a resumed query is its last holder's          | a | resume:q:b cancel:q:a less:r:b cancel:q:a | 60
        the last holder ends a resumed query          | a | resume:q:b cancel:q:a less:r:b cancel:q:b | 20
        an earlier holder's ending leaves the lease   | a | resume:q:b complete:q:a cancel:q:a        | 60
        a new holder that still waits frees nothing   | a | resume:q:b cancel:q:b complete:q:b        | 60
        a new holder that may start ends the lease    | a | resume:q:b 50 renew:q 51 cancel:q:b       | 0
        the submitter ends its lease                  | a | cancel:q:a                                | 0
        a stranger does not end a named lease         | a | cancel:q:b complete:q:b                   | 60
        a stranger does not end a plain lease         |   | cancel:q:b complete:q:b                   | 60
        a client that shares a named lease ends it    | a | complete:q:no_name                        | 0
        an operator leaves a plain query its room     |   | cancel:q:not_the_holder 99                | 60
        also when that is repeated                    |   | cancel:q:not_the_holder cancel:q:not_the_holder | 60
        until its holder has heard                    |   | cancel:q:not_the_holder complete:q        | 0
        or its promise has run out                    |   | cancel:q:not_the_holder 101               | 0
        an operator leaves a named query its room     | a | cancel:q:not_the_holder cancel:q          | 60
        an operator leaves a replaced query its room  |   | less:r cancel:q:not_the_holder            | 60
        """)
    void roomIsKeptUntilItsHolderSaysSoOrItsTimeRunsOut(String name, String submitter, String steps, double cores) {
        assertThat(after(FeatureLevel.LATEST, submitter, steps).reservedCores(TwoCells.FRA))
                .isEqualTo(cores);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a named submitter is waited for               | a | 30 resume:q:b                              | q | 70.25
        a plain submitter is waited for               |   | 30 resume:q:b                              | q | 70.25
        a renewal before the resume counts            |   | 30 renew:q resume:q:b                      | q | 100.25
        a renewal or repeat after it does not         |   | 30 resume:q:b 20 renew:q resume:q:b        | q | 50.25
        the earlier holder's completion ends the wait | a | resume:q:b complete:q:a                    | q | 0
        the earlier holder's cancellation ends it     | a | resume:q:b cancel:q:a                      | q | 0
        a third party's ending does not end it        | a | resume:q:b cancel:q:c                      | q | 100.25
        no name speaks for a plain submitter          |   | resume:q:b cancel:q:c                      | q | 100.25
        a name that both holders bear ends nothing    | b | resume:q:b cancel:q:b                      | q | 100.25
        the second holder cannot speak for the first  | a | 30 resume:q:c resume:q:b cancel:q:c        | q | 70.25
        the first holder cannot speak for the second  | a | 30 resume:q:c resume:q:b cancel:q:a        | q | 100.25
        both earlier holders have stopped             | a | resume:q:c cancel:q:a resume:q:b cancel:q:c | q | 0
        a replaced query may still be running         | a | 30 less:r:a resume:r:b cancel:r:a          | r | 70.25
        a replaced query is given up after the resume | a | less:r:a resume:r:b complete:q:a cancel:r:a | r | 0
        a replaced query is given up last             | a | less:r:a resume:r:b cancel:r:a complete:q:a | r | 0
        giving it up leaves the replacement's promise | a | 30 less:r:a resume:r:b complete:q:a        | r | 100.25
        a late copy of a superseded resume is void    | a | resume:q:c cancel:q:a resume:q:b cancel:q:c resume:q:c | q | 0
        a late resume is void after further holders   | a | resume:q:c resume:q:d resume:q:b 30 resume:q:c | q | 70.25
        the replaced query is given up last           | a | less:r:a resume:r:b cancel:r:a cancel:q:a  | r | 0
        giving it up does not end the replacement     | a | 30 less:r:a resume:r:b cancel:q:a          | r | 100.25
        a third party cannot give it up               | a | 30 less:r:a resume:r:b cancel:r:a cancel:q:c | r | 70.25
        another replaced query may still be running   | a | 30 less:r:a 30 less:s:a resume:s:b cancel:s:a cancel:r:a | s | 40.25
        a replaced query has been given up            | a | less:r:a cancel:q:a resume:r:b cancel:r:a  | r | 0
        """)
    void aResumeWaitsUntilEachEarlierHolderSaysSoOrItsTimeRunsOut(
            String name, String submitter, String steps, String id, double waitS) {
        Outcome.Found found =
                (Outcome.Found) after(FeatureLevel.LATEST, submitter, steps).apply(new Entry.Read(id));
        assertThat(found.record().lease().resumed()).isEqualTo(new Lease.Resumed("b", waitS));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a plain caller cancels its own query         |   | cancel:q                                      | 0
        a plain caller completes its own query       |   | complete:q                                    | 0
        another's cancellation frees nothing         | a | cancel:q                                      | 60
        nor does another's completion                | a | complete:q                                    | 60
        nor do repeats, or a renewal                 | a | cancel:q cancel:q complete:q renew:q          | 60
        nor does a stranger's name                   | a | cancel:q cancel:q:b complete:q:b              | 60
        nor a resume that came too late              | a | cancel:q resume:q:b cancel:q:b                | 60
        the holder cancels too                       | a | cancel:q cancel:q:a                           | 0
        the holder completes it                      | a | cancel:q complete:q:a                         | 0
        a sharing client confirms                    | a | complete:q cancel:q:no_name                   | 0
        the last renewal has not quite run out       | a | 30 renew:q 50 cancel:q 49                     | 60
        the last renewal runs out                    | a | 30 renew:q 50 cancel:q 51                     | 0
        an expired lease keeps nothing               | a | 101 cancel:q                                  | 0
        a plain caller is the holder during a wait   |   | resume:q:b cancel:q                           | 0
        but not once the resumer may have started    |   | resume:q:b 50 renew:q 51 cancel:q             | 60
        nor during a later resumer's wait            |   | resume:q:b 50 renew:q 51 resume:q:c cancel:q  | 60
        the holder that was waited for confirms      | a | resume:q:b cancel:q cancel:q:a                | 0
        it cannot speak for one before it            | a | resume:q:b resume:q:c cancel:q cancel:q:b     | 60
        only the last holder confirms                | a | resume:q:b cancel:q:a cancel:q cancel:q:a     | 60
        the last holder confirms                     | a | resume:q:b cancel:q:a cancel:q cancel:q:b     | 0
        it cannot speak for one that it waited for   | a | resume:q:b cancel:q cancel:q:b                | 60
        a line still takes its most, and not its sum | a | less:r:a cancel:r                             | 60
        the replacement keeps its own room           | a | less:r:a cancel:r complete:q:a                | 20
        the old query keeps its own room             | a | less:r:a cancel:r complete:r:a                | 60
        both are given up                            | a | less:r:a cancel:r complete:r:a complete:q:a   | 0
        """)
    void anotherCallersEndingLeavesANamedHolderItsRoom(String name, String submitter, String steps, double cores) {
        TwoCells cells = after(FeatureLevel.LATEST, submitter, steps);
        assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(cores);
        assertThat(cells.ledger.snapshot().leases()).isEmpty();

        long digest = cells.ledger.digest();
        cells.ledger = new Ledger(cells.ledger.snapshot(), cells.history);
        assertThat(cells.ledger.digest()).isEqualTo(digest);
        assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(cores);
        cells.pass(101);
        assertThat(cells.reservedCores(TwoCells.FRA)).isZero();
    }

    @Test
    void theFirstEndingWinsAndTheHoldersConfirmationIsNoEvent() {
        TwoCells cells = after(FeatureLevel.LATEST, "a", "cancel:q");
        cells.apply(new Entry.Complete("q", new Actual(5.0, null), "a"));
        cells.apply(new Entry.Complete("q", new Actual(5.0, null), "a"));

        assertThat(cells.history.events()).noneMatch(Event.Report.class::isInstance);
        assertThat(cells.history.events())
                .filteredOn(Event.Release.class::isInstance)
                .extracting("id", "cause")
                .containsExactly(tuple("q", Lease.State.CANCELLED));
    }

    @ParameterizedTest
    @CsvSource({"cancel:q, 0", "complete:q, 0", "resume:q:b cancel:q, 0", "less:r:a complete:q, 20"})
    void atLevelFourAnEndingWithNoNameSpeaksForEveryHolder(String steps, double cores) {
        assertThat(after(FeatureLevel.FOUR, "a", steps).reservedCores(TwoCells.FRA))
                .isEqualTo(cores);
    }

    @Test
    void figuresThatFollowTheClientsOwnCompletionOfAReplacedQueryAreKept() {
        TwoCells cells = after(FeatureLevel.LATEST, "a", "less:r:a complete:q:a");
        cells.ledger = new Ledger(cells.ledger.snapshot(), cells.history);
        cells.apply(new Entry.Complete("q", new Actual(5.0, null), "b"));
        cells.apply(new Entry.Complete("q", new Actual(900.0, null), "a"));
        cells.apply(new Entry.Complete("q", null, "a"));
        cells.apply(new Entry.Complete("q", new Actual(900.0, null), "a"));

        assertThat(cells.history.events())
                .filteredOn(Event.Report.class::isInstance)
                .extracting("id", "actual")
                .containsExactly(tuple("q", new Actual(900.0, null)));
    }

    @Test
    void aReplacedQuerysFiguresAreKeptOnce() {
        TwoCells cells = after(FeatureLevel.LATEST, "a", "less:r:a");
        cells.apply(new Entry.Complete("q", new Actual(5.0, null), "b"));
        cells.apply(new Entry.Complete("q", new Actual(900.0, null), "a"));
        cells.apply(new Entry.Complete("q", new Actual(900.0, null), "a"));
        cells.apply(new Entry.Complete("r", new Actual(100.0, null), "a"));

        assertThat(cells.history.events())
                .filteredOn(Event.Report.class::isInstance)
                .extracting("id", "actual")
                .containsExactly(tuple("q", new Actual(900.0, null)));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        any name ends a lease not resumed    | a | cancel:q:b                        | 0
        any name ends a query that bore none |   | less:r complete:q:b               | 20
        another holder's name frees nothing  | a | less:r:a2 complete:q:b cancel:q:b | 60
        """)
    void levelThreeKeepsTheLastReleasesRules(String name, String submitter, String steps, double cores) {
        assertThat(after(FeatureLevel.THREE, submitter, steps).reservedCores(TwoCells.FRA))
                .isEqualTo(cores);
    }

    @ParameterizedTest
    @CsvSource({"5, HELD", "6, CANCELLED"})
    void aCallerThatIsNotTheHolderEndsTheLeaseOnlyFromLevelSix(int level, Lease.State state) {
        Outcome read = after(level, null, "cancel:q:not_the_holder").apply(new Entry.Read("q"));

        assertThat(
                        read instanceof Outcome.Settled ended
                                ? ended.ending()
                                : ((Outcome.Found) read).record().lease().state())
                .isEqualTo(state);
    }

    @Test
    void aLedgerBelowLevelThreeStoresNothingThatTheLastReleaseLacks() {
        Snapshot stored =
                after(FeatureLevel.TWO, "a", "less:r:a resume:r:b").ledger.snapshot();
        assertThat(stored.replaced()).singleElement().matches(old -> old.holderNames() == null);
        assertThat(stored.leases())
                .singleElement()
                .matches(held -> held.resumption().previous() == null
                        && held.resumption().holdersUntilMs() == null);
    }

    private static TwoCells after(int featureLevel, String submitter, String steps) {
        TwoCells cells = new TwoCells(featureLevel);
        admit(cells, submitter, TwoCells.admit("q", "fra", 60, 100, null, 0));
        String last = "q";
        for (String step : steps.split(" ", -1)) {
            String[] words = step.split(":", -1);
            String holder = words.length > 2 ? words[2].replace('_', ' ') : null;
            switch (words[0]) {
                case "renew" -> cells.apply(new Entry.Renew(words[1]));
                case "resume" -> cells.apply(new Entry.Resume(words[1], holder));
                case "cancel" -> cells.apply(new Entry.Cancel(words[1], holder));
                case "complete" -> cells.apply(new Entry.Complete(words[1], null, holder));
                case "less" -> {
                    admit(cells, holder, TwoCells.admit(words[1], "fra", 20, 100, last, 0));
                    last = words[1];
                }
                default -> cells.pass(Integer.parseInt(step));
            }
        }
        return cells;
    }

    private static void admit(TwoCells cells, String holder, Entry.Admit admit) {
        Entry signed = holder == null ? admit : new Entry.Admit(Holder.named(admit.query(), holder), admit.decision());
        assertThat(cells.apply(signed)).isInstanceOf(Outcome.Found.class);
    }
}
