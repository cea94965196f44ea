package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.Watchers;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.simulation.invariants.LoansAgree;
import dev.tollgate.simulation.invariants.OneConfigPerVersion;
import dev.tollgate.simulation.invariants.PlansNeverFail;
import dev.tollgate.simulation.invariants.Violation;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Faults that are planted by hand, just either side of a check's limit where it has one. */
class LimitsOfChecksTest {
    @Test
    void aPlanThatThrows() {
        Stage stage = new Stage(3, 1);
        Policy failing = (estate, cell) -> {
            Pricing sound = Policies.named(Policies.DEFAULT).start(estate, cell);
            return (Pricing) Proxy.newProxyInstance(
                    Pricing.class.getClassLoader(), new Class<?>[] {Pricing.class}, (proxy, method, arguments) -> {
                        if (method.getName().equals("advance")) {
                            throw new IllegalStateException("planted");
                        }
                        return method.invoke(sound, arguments);
                    });
        };
        World world = new World(stage.estate, failing);
        assertCaught(PlansNeverFail.class, () -> {
            world.found(stage.estate.charter(), new Watchers(Invariant.all(world)));
            world.ask(0, 0, new Request.Submit(RandomQueries.pinned("q@na0", "na0", 1), 1000), answer -> {});
            world.scheduler().runUntil(5 * Scheduler.SECOND);
        });
    }

    @Test
    void anOwnerThatTakesALoanBackWithinAMinuteOfAFence() {
        takeALoanBackAfter(61);
        assertCaught(LoansAgree.class, () -> takeALoanBackAfter(59));
    }

    @Test
    void aRequestThatIsNotSettledWithinFortySeconds() {
        withholdAnswersFor(38);
        assertCaught(EveryQueryEnds.class, () -> withholdAnswersFor(42));
    }

    @Test
    void aQueryThatIsNotDecidedWithinFortySeconds() {
        keepAQueryWaitingFor(36);
        assertCaught(EveryQueryEnds.class, () -> keepAQueryWaitingFor(44));
    }

    @Test
    void aCellThatMakesAVersionAfterItsOwnFence() {
        Stage stage = new Stage(3, 1);
        Watcher check = only(OneConfigPerVersion.class, stage);
        check.recorded(0, new Event.Fence(2, Instant.EPOCH, "na"));
        ClusterConfig next = stage.estate.charter().amend(stage.estate.topology());
        assertCaught(OneConfigPerVersion.class, () -> check.recorded(0, new Event.Amend(3, Instant.EPOCH, next)));
    }

    private static void takeALoanBackAfter(double seconds) {
        Stage stage = new Stage(3, 1);
        Watcher check = only(LoansAgree.class, stage);
        check.recorded(0, new Event.Fence(2, Instant.EPOCH, "eu"));
        stage.runFor(seconds);
        check.recorded(0, new Event.Loan(3, Instant.EPOCH, "na0", "na", "eu", 1000, 1000));
    }

    private static void withholdAnswersFor(double seconds) {
        Stage stage = new Stage(3, 1);
        stage.world.setTampering(PlantedBugs.inAnswers(answer -> List.of(
                stage.scheduler.now() < Scheduler.micros(seconds) ? new Answer.Unavailable("planted") : answer)));
        stage.submit(RandomQueries.pinned("q@na0", "na0", 1).withLeaseS(1));
        new EveryQueryEnds(stage.world, stage.calls).await();
    }

    private static void keepAQueryWaitingFor(double seconds) {
        Stage stage = new Stage(3, 1);
        stage.submit(RandomQueries.pinned("full@na0", "na0", 320).withValue(1e9).withLeaseS(60));
        stage.runFor(2);
        Query waiting = RandomQueries.pinned("q@na0", "na0", 1).withMaxWaitS(seconds);
        stage.world.ask(0, 0, new Request.Submit(waiting, 1), answer -> {});
        new EveryQueryEnds(stage.world, stage.calls).await();
    }

    /** One that has heard of the founding, and is told of nothing else but by the test. */
    private static Watcher only(Class<?> checker, Stage stage) {
        Watcher check = new Watchers(Invariant.all(stage.world).stream()
                .filter(one -> checker.isInstance(one) || one instanceof Invariant.Bookkeeper)
                .toList());
        check.recorded(0, new Event.Amend(1, Instant.EPOCH, stage.estate.charter()));
        return check;
    }

    private static void assertCaught(Class<?> checker, ThrowingCallable fault) {
        assertThatThrownBy(fault)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.checker()).isEqualTo(checker));
    }
}
