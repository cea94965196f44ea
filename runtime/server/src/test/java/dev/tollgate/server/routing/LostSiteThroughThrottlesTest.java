package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Four nodes before a cell that can decide nine queries a millisecond, and gets half as many. Its leader's site is lost. The
 * successor keeps the 30% that need that site until it is sure. Times count from the loss.
 */
class LostSiteThroughThrottlesTest {
    private static final Answer DECIDED = new Answer.Unknown("q");
    private static final int PEAK_PER_MS = 9;
    private static final long CLOCK_MS = 60_000;

    private record Call(Throttle node, String tenant, boolean needsTheSite, long firstSentMs) {}

    private record Open(Call call, long enteredMs) {}

    private record Event(long atMs, Runnable action) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Throttle> nodes = Stream.generate(Throttle::new).limit(4).toList();
    private final Queue<Open> atTheCell = new ArrayDeque<>();
    private final Queue<Event> agenda = new PriorityQueue<>(Comparator.comparingLong(Event::atMs));
    private long nowMs;
    private long lastSlowSentMs;
    private long leadsAtMs = 1700;
    private long firstRefusalMs = Long.MAX_VALUE;

    @Test
    void queriesThatTheLeaderSaysItKeepsHoldUpNoOthers() {
        play(5000, true);

        assertThat(lastSlowSentMs).isLessThan(3500);
    }

    @Test
    void withoutItsWordTheyPassForABacklog() {
        play(5000, false);

        assertThat(lastSlowSentMs).isGreaterThan(6000);
    }

    @Test
    void anElectionGetsNoQueryRefused() {
        play(5000, true);

        assertThat(firstRefusalMs).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aCellThatStaysWithoutALeaderHasItsQueriesRefused() {
        leadsAtMs = 15_000;
        play(0, true);

        assertThat(firstRefusalMs).isBetween(3000L, 4500L);
    }

    private void play(long keptForMs, boolean saysSo) {
        for (nowMs = -5000; nowMs < 20_000; nowMs++) {
            for (long fresh = 4 + (nowMs & 1); fresh > 0; fresh--) {
                String tenant = "t" + (int) Math.pow(10_000, random.nextDouble());
                send(new Call(nodes.get(random.nextInt(nodes.size())), tenant, random.nextDouble() < 0.3, nowMs));
            }
            boolean leads = nowMs < 0 || nowMs >= leadsAtMs;
            for (int planned = 0; leads && planned < PEAK_PER_MS && !atTheCell.isEmpty(); planned++) {
                plan(atTheCell.remove(), keptForMs, saysSo);
            }
            while (!agenda.isEmpty() && agenda.element().atMs <= nowMs) {
                agenda.remove().action.run();
            }
        }
    }

    private void send(Call call) {
        if (call.node.enter(call.tenant, CLOCK_MS + nowMs)) {
            atTheCell.add(new Open(call, nowMs));
        } else {
            firstRefusalMs = Math.min(firstRefusalMs, nowMs);
            agenda.add(new Event(nowMs + random.nextInt(1000, 1250), () -> send(call)));
        }
    }

    private void plan(Open open, long keptForMs, boolean saysSo) {
        Call call = open.call;
        long endsAtMs = nowMs + random.nextInt(60, 300);
        if (call.needsTheSite && nowMs >= 0) {
            endsAtMs = Math.max(endsAtMs, leadsAtMs + (saysSo ? Math.min(600, keptForMs) : keptForMs));
        } else if (endsAtMs - call.firstSentMs > 600) {
            lastSlowSentMs = Math.max(lastSlowSentMs, call.firstSentMs);
        }
        agenda.add(new Event(
                endsAtMs, () -> call.node.leave(call.tenant, DECIDED, CLOCK_MS + open.enteredMs, CLOCK_MS + nowMs)));
    }
}
