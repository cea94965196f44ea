package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under the rule of level 2, by which old logs replay. {@link SupersededPromisesTest} has the present one. */
class ResumeTest {
    /** The lease lasts 100 s. A step is a number of seconds, a renewal, or the name of a holder that resumes it. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        it waits for what was promised       | true  | 30 b             | b | 70.25
        a renewal before it counts           | true  | 30 renew b       | b | 100.25
        a renewal after it does not          | true  | 30 b 20 renew    | b | 50.25
        nor does a repeat                    | true  | 30 b 20 b        | b | 50.25
        the lease outlasts the wait          | true  | 30 b 71          | b | 0
        nobody held one that was only sent   | false | 30 b             | b | 0
        but its first holder is waited for   | false | b 10 c           | c | 90.25
        a late repeat waits for the next one | true  | b 50 c 60 renew b | b | 100.25
        """)
    void aNewHolderStartsOnlyOnceNoEarlierOneIsPromisedAnything(
            String name, boolean named, String steps, String holder, double waitS) {
        TwoCells cells = new TwoCells(FeatureLevel.TWO);
        Entry.Admit admit = TwoCells.admit("q", "fra", 1, 100, null, 0);
        cells.apply(heldBy(named ? "a" : null, admit));
        for (String step : steps.split(" ", -1)) {
            if (step.matches("\\d+")) {
                cells.pass(Integer.parseInt(step));
            } else {
                cells.apply(step.equals("renew") ? new Entry.Renew("q") : new Entry.Resume("q", step));
            }
        }
        Outcome.Found found = (Outcome.Found) cells.apply(new Entry.Read("q"));
        assertThat(found.record().lease().resumed()).isEqualTo(new Lease.Resumed(holder, waitS));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the earlier holder, a, 101, false",
        "a caller with no name, , 101, false",
        "the new holder while the earlier may run, b, 99, false",
        "the new holder, b, 101, true"
    })
    void onlyTheLastHolderReplacesAResumedLease(String name, String holder, int afterS, boolean admitted) {
        TwoCells cells = new TwoCells(FeatureLevel.TWO);
        cells.apply(heldBy("a", TwoCells.admit("q", "fra", 1, 100, null, 0)));
        cells.apply(new Entry.Resume("q", "b"));
        cells.pass(90);
        cells.apply(new Entry.Renew("q"));
        cells.pass(afterS - 90);

        Outcome outcome = cells.apply(heldBy(holder, TwoCells.admit("grown", "fra", 5, 100, "q", 0)));

        assertThat(outcome).isInstanceOf(admitted ? Outcome.Found.class : Outcome.Refused.class);
        assertThat(cells.history.find("q").settled()).isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource({"a, 100.25, 60", ", 0, 5"})
    void whoeverResumesAReplacementWaitsForTheHolderOfWhatItReplaced(String holder, double waitS, double cores) {
        TwoCells cells = new TwoCells(FeatureLevel.TWO);
        cells.apply(heldBy(holder, TwoCells.admit("q", "fra", 60, 100, null, 0)));
        cells.apply(heldBy(holder, TwoCells.admit("less", "fra", 5, 10, "q", 0)));
        cells.apply(new Entry.Resume("less", "b"));

        Outcome.Found found = (Outcome.Found) cells.apply(new Entry.Renew("less"));

        assertThat(found.record().lease().resumed()).isEqualTo(new Lease.Resumed("b", waitS));
        assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(cores);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "b, true", ", true"})
    void anEarlierHolderEndsNothing(String holder, boolean ends) {
        for (Entry ending : List.of(new Entry.Cancel("q", holder), new Entry.Complete("q", null, holder))) {
            TwoCells cells = new TwoCells(FeatureLevel.TWO);
            cells.apply(heldBy("a", TwoCells.admit("q", "fra", 1, 100, null, 0)));
            cells.apply(new Entry.Resume("q", "b"));

            cells.apply(ending);

            assertThat(cells.history.find("q").settled()).isEqualTo(ends);
        }
    }

    /** The holder of q has not heard of its replacement, whose lease lasts 10 s. The steps are another process's. */
    @ParameterizedTest
    @CsvSource({"11 resume", "11 resume complete", "resume complete complete", "resume cancel renew", "resume 11 renew"
    })
    void nobodySpeaksForAnEarlierHolderOnceTheReplacementHasEnded(String steps) {
        TwoCells cells = new TwoCells(FeatureLevel.TWO);
        cells.apply(heldBy("a", TwoCells.admit("q", "fra", 60, 100, null, 0)));
        cells.apply(heldBy("a", TwoCells.admit("less", "fra", 5, 10, "q", 0)));
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "resume" -> cells.apply(new Entry.Resume("less", "b"));
                case "renew" -> cells.apply(new Entry.Renew("less"));
                case "complete" -> cells.apply(new Entry.Complete("less", null));
                case "cancel" -> cells.apply(new Entry.Cancel("less"));
                default -> cells.pass(Integer.parseInt(step));
            }
        }
        assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(60);
        cells.pass(101);
        assertThat(cells.reservedCores(TwoCells.FRA)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"a, 60", "b, 5"})
    void anEarlierHolderGivesUpNothingThatItsSuccessorHasReplaced(String holder, double cores) {
        for (Entry ending : List.of(new Entry.Cancel("q", holder), new Entry.Complete("q", null, holder))) {
            TwoCells cells = new TwoCells(FeatureLevel.TWO);
            cells.apply(TwoCells.admit("q", "fra", 60, 100, null, 0));
            cells.apply(new Entry.Resume("q", "b"));
            cells.apply(heldBy("b", TwoCells.admit("less", "fra", 5, 10, "q", 0)));

            cells.apply(ending);

            assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(cores);
        }
    }

    private static Entry.Admit heldBy(String holder, Entry.Admit admit) {
        return holder == null ? admit : new Entry.Admit(Holder.named(admit.query(), holder), admit.decision());
    }
}
