package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.simulation.invariants.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldDataTest {
    private final Stage stage = new Stage(ThreeContinents.TOPOLOGY, 3, 1, Invariant.class, FeatureLevel.TWO);

    @Test
    void nothingIsDecidedUnderTheOldRuleForHolders() {
        stage.world.network().isolate(8, 9, 10, 11);
        stage.runFor(10);
        assertThat(submit()).singleElement().isInstanceOf(Answer.Unavailable.class);

        stage.world.network().heal();
        stage.runFor(10);
        assertThat(submit()).singleElement().isInstanceOf(Answer.Recorded.class);
        assertThat(stage.world.group(Regions.NA).books().estate().has(Capability.SUPERSEDED_PROMISES))
                .isTrue();
    }

    private List<Answer> submit() {
        List<Answer> answers = new ArrayList<>();
        Query query = Query.of("q@na0", 8, List.of(Input.of(List.of("na0"), 0, 1)));
        stage.world.group(Regions.NA).leader().request(new Request.Submit(query, 10_000), answers::add);
        stage.runFor(3);
        return answers;
    }
}
