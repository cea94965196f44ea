package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.FRA;
import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under the rule of level 2, by which old logs replay. {@link SupersededPromisesTest} has the present one. */
class ReplacedLeasesTest {
    /** The first query, a, holds 60 cores for 100 s. A step such as b=20 replaces the last query with one of 20 cores for 10 s. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a smaller one frees nothing yet      | b=20                       | 60
        a larger one takes the difference    | b=90                       | 90
        renewing the new one shows it heard  | b=20 renew:b               | 20
        so does completing it                | b=20 complete:b            | 0
        so does completing the old one       | b=20 complete:a            | 20
        or cancelling the old one            | b=20 cancel:a              | 20
        an answer may be lost                | b=20 read:b read:a renew:a | 60
        it may cancel the new one unheard    | b=90 cancel:b              | 60
        the new one may expire unheard       | b=90 wait:99               | 60
        the old promise runs out             | b=20 wait:101              | 0
        a line takes its largest             | b=80 c=20                  | 80
        it grows back into what is kept      | b=10 c=100                 | 100
        the middle one runs out first        | b=80 wait:5 c=20 wait:7    | 60
        hearing of the middle one            | b=40 c=20 renew:b          | 40
        cancelling the middle one            | b=80 c=20 cancel:b         | 60
        hearing of the last one              | b=80 c=20 renew:c          | 20
        """)
    void theRoomIsKeptUntilTheHolderHasHeard(String name, String steps, double cores) {
        assertThat(after(FeatureLevel.TWO, steps).reservedCores(FRA)).isEqualTo(cores);
    }

    @Test
    void aLoweredCapacityIsNotInForceWhileMoreIsKept() {
        TwoCells cells = after(FeatureLevel.TWO, "read:a");
        cells.apply(admit("x", "fra", 10, 50, null, 0));
        cells.apply(admit("y", "fra", 8, 50, "x", 0));
        cells.apply(admit("z", "fra", 5, 50, "y", 0));
        cells.apply(admit("b", "fra", 5, 100, "a", 0));
        Topology before = cells.estate().topology();
        List<Site> smaller =
                List.of(new Site("fra", "eu", 1, 50), before.sites().get(1));
        cells.apply(new Entry.Amend(cells.estate().charter().amend(new Topology(smaller, before.links()))));
        cells.apply(new Entry.Barrier());
        assertThat(cells.history.events()).noneMatch(Event.Capacity.class::isInstance);

        cells.apply(new Entry.Renew("b"));
        assertThat(cells.history.events()).anyMatch(Event.Capacity.class::isInstance);
    }

    @Test
    void duringAnUpgradeItIsFreedAsTheOlderReplicasFreeIt() {
        assertThat(after(FeatureLevel.ONE, "b=20").reservedCores(FRA)).isEqualTo(20);
    }

    @Test
    void theOldQueryIsReleasedOnceThoughItsRoomGoesLater() {
        TwoCells cells = after(FeatureLevel.TWO, "b=20 complete:a cancel:a wait:101");
        assertThat(cells.history.events())
                .filteredOn(event ->
                        event instanceof Event.Release release && release.id().equals("a"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"40, 40, true", "70, 60, false", "40, 41, false", "61, 61, false"})
    void ofASiteThatHasMovedItCarriesOnlyWhatItHeldAndNeeds(int needed, int carried, boolean admitted) {
        TwoCells cells = after(FeatureLevel.TWO, "read:a");
        Assignment toNa = new Assignment(false, List.of("fra"), List.of(), null, null);
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).assign("na", toNa)));
        Entry.Admit next = admit("b", "fra", needed, 10, "a", 0);

        Outcome outcome = cells.apply(new Entry.Admit(
                next.query(), next.decision(), null, Claims.of(FRA, carried * 1000L), null, null, null, null));
        assertThat(outcome).isInstanceOf(admitted ? Outcome.Found.class : Outcome.Refused.class);
        assertThat(cells.reservedCores(FRA)).isEqualTo(60);
    }

    private static TwoCells after(int featureLevel, String steps) {
        TwoCells cells = new TwoCells(featureLevel);
        cells.apply(admit("a", "fra", 60, 100, null, 0));
        String last = "a";
        for (String step : steps.split(" ", -1)) {
            String[] words = step.split("[:=]", -1);
            switch (words[0]) {
                case "wait" -> cells.pass(Integer.parseInt(words[1]));
                case "read" -> cells.apply(new Entry.Read(words[1]));
                case "renew" -> cells.apply(new Entry.Renew(words[1]));
                case "cancel" -> cells.apply(new Entry.Cancel(words[1]));
                case "complete" -> cells.apply(new Entry.Complete(words[1], null));
                default -> {
                    assertThat(cells.apply(admit(words[0], "fra", Integer.parseInt(words[1]), 10, last, 0)))
                            .isInstanceOf(Outcome.Found.class);
                    last = words[0];
                }
            }
        }
        return cells;
    }
}
