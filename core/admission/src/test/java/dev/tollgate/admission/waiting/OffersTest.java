package dev.tollgate.admission.waiting;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OffersTest {
    private final Timeline time = new Timeline(0);
    private final Offers offers = new Offers(time);

    @Test
    void linesThatOfferInVainShareTheBudgetAndHoldUpNoOther() {
        List<WaitingLine> fluttering =
                Stream.generate(OffersTest::line).limit(10).toList();
        Map<WaitingLine, Integer> plans = new HashMap<>();
        for (int ms = 1; ms <= 20_000; ms++) {
            time.moveTo(ms * Timeline.MILLISECOND);
            time.runDue();
            fluttering.forEach(offers::add);
            for (WaitingLine line : List.copyOf(offers.open())) {
                plans.merge(line, 1, Integer::sum);
                offers.inVain(line, 1);
            }
        }
        WaitingLine other = line();
        offers.add(other);

        assertThat(plans.values())
                .hasSize(10)
                .allSatisfy(count -> assertThat(count).isBetween(280, 320));
        assertThat(offers.open()).contains(other);
    }

    @Test
    void aRestingLineGetsItsTurnWithoutAnotherRelease() {
        WaitingLine line = line();
        offers.inVain(line, WaitingRules.VAIN_PLANS_AT_ONCE + 1);
        assertThat(offers.open()).isEmpty();

        time.moveTo(WaitingRules.REST_PER_VAIN_PLAN);
        time.runDue();

        assertThat(offers.open()).containsExactly(line);
    }

    @Test
    void offersThatAreTakenPayForThoseInVain() {
        WaitingLine line = line();
        offers.add(line);
        for (int release = 0; release < 10_000; release++) {
            offers.inVain(line, WaitingRules.VAIN_PLANS_PER_RELEASE);
            offers.taken();
        }
        assertThat(offers.open()).containsExactly(line);
    }

    private static WaitingLine line() {
        return new WaitingLine(null, new FairOrder(attempt -> 1), null);
    }
}
