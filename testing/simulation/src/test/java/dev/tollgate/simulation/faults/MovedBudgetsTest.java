package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A daily budget of $10 changes its owner. */
class MovedBudgetsTest {
    private static final List<String> TENANT = List.of("default");

    private final Regions regions = new Regions(Regions.withDailyBudget("default", 10));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itRenewsWhileItsFormerOwnerIsLost(boolean fencedNextDay) {
        regions.move(EU, List.of(), TENANT, null);
        regions.admit(regions.costing(EU, 9.5));
        regions.move(AP, List.of(), TENANT, null);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(100);
        assertThat(regions.fits(regions.costing(AP, 1))).isFalse();

        regions.passADay();
        if (fencedNextDay) {
            regions.loseAndFence(EU);
        }

        assertThat(regions.fits(regions.costing(AP, 5))).isTrue();
    }

    @Test
    void itRenewsAfterItsOwnersFenceThoughABorrowerWithBillsIsLost() {
        regions.move(EU, List.of(), TENANT, null);
        regions.passADay();
        regions.admit(regions.costing(NA, 7));
        regions.loseAndFence(EU);
        regions.move(AP, List.of(), TENANT, null);
        regions.stage.world.group(NA).stop();
        regions.stage.runFor(100);
        assertThat(regions.fits(regions.costing(AP, 5))).isFalse();

        regions.passADay();

        assertThat(regions.reasonFor(regions.costing(AP, 5))).isEqualTo("admitted");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.013, 0.02, 0.037})
    void itIsNotCalledSpentDuringTheMove(double gapS) {
        List<Query> queries = new ArrayList<>();
        for (String heir : List.of("eu", "ap", "na", "ap", "eu", "na")) {
            startMoveTo(heir);
            for (double passedS = 0; passedS < 2; passedS += gapS) {
                Query query = regions.costing(queries.size() % 3, 0.001);
                queries.add(query);
                regions.stage.submit(query);
                regions.stage.runFor(gapS);
            }
            regions.stage.runFor(3);
        }

        assertThat(overBudget(queries)).isEmpty();
    }

    /** At first, the former owner counts the other cells' idle standing shares as in use. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8})
    void aQueryThatNeedsAllOfItDuringTheMoveIsNotOverBudget(double afterS) {
        regions.move(EU, List.of(), TENANT, null);
        startMoveTo("ap");
        regions.stage.runFor(afterS);

        assertThat(regions.reasonFor(regions.costing(AP, 9.9))).isIn("admitted", Reasons.UNREACHABLE);
    }

    private void startMoveTo(String heir) {
        Assignment move = new Assignment(false, List.of(), TENANT, null, null);
        Request request =
                new Request.Assign(heir, move, regions.estate().charter().version());
        regions.stage.world.group(NA).leader().request(request, answer -> {});
    }

    private List<Decision> overBudget(List<Query> queries) {
        return queries.stream()
                .map(query -> regions.read(query.id()).decision())
                .filter(decision -> decision instanceof Decision.Rejection rejection
                        && rejection.reason().equals(Reasons.OVER_BUDGET))
                .toList();
    }
}
