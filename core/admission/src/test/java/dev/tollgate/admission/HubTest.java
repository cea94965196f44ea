package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.admission.liveness.Hub;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hub at site h. Messages and timers wait until the test lets them go. */
class HubTest implements Hub.Wires {
    private final Queue<Runnable> messages = new ArrayDeque<>();
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<Message.Echo> answers = new ArrayList<>();
    private final List<String> crossed = new ArrayList<>();
    private final List<String> reported = new ArrayList<>();
    private final Set<String> dead = new HashSet<>();
    private Hub hub = start(1);
    private String at = "h";

    @Test
    void surveysThatWaitShareTheRoundOfOneThatDoesNot() {
        ask(1, 20_000, stop("a", 1, "b"));
        assertThat(messages).isEmpty();
        ask(2, 0, stop("a", 2, "b", "c"));
        carry();
        assertThat(crossed).containsExactlyInAnyOrder("a>b", "a>c");
        assertThat(reported).containsExactlyInAnyOrder("a:1", "a:2");
        assertThat(answers).extracting(HubTest::found).containsExactly("1 a[b]", "2 a[b, c]");

        ringTimers();
        assertThat(messages).isEmpty();
        assertThat(answers).hasSize(2);
    }

    @Test
    void aSurveyIsNotAnsweredFromARoundThatWasAlreadyOut() {
        ask(1, 0, stop("a", 1, "b"));
        ask(2, 20_000, stop("a", 2, "b"));
        carry();
        assertThat(answers).extracting(HubTest::found).containsExactly("1 a[b]");
        dead.add("a");
        ringTimers();
        carry();
        ringTimers();
        assertThat(answers).extracting(HubTest::found).containsExactly("1 a[b]", "2");
    }

    @Test
    void whatHasComeIsToldWhenATrailIsLateAndTheRestWhenItComes() {
        ask(1, 0, stop("a", 1, "b"), stop("c", 1, "d"));
        Runnable late = messages.remove();
        carry();
        ringTimers();
        late.run();
        carry();
        assertThat(answers).extracting(HubTest::found).containsExactly("1 c[d]", "1 a[b] c[d]");
    }

    @Test
    void aSurveyWaitsForNoTrailThatOnlyAnotherNeeds() {
        dead.add("a");
        ask(1, 20_000, stop("c", 1, "d"));
        ask(2, 0, stop("a", 2, "b"));
        carry();
        assertThat(answers).extracting(HubTest::found).containsExactly("1 c[d]");
    }

    @Test
    void anEchoFromBeforeARestartProvesNothing() {
        ask(1, 0, stop("a", 1, "b"));
        Runnable old = messages.remove();
        hub = start(2);
        ask(2, 0, stop("a", 1, "b"));
        messages.clear();
        old.run();
        carry();
        assertThat(answers).isEmpty();
    }

    @Test
    void everyLinkOfAnySurveyIsCrossedOnceAndEverySiteToldOnce() {
        List<String> sites = List.of("h", "a", "b", "c", "d", "e", "f", "g");
        for (int seed = 0; seed < 300; seed++) {
            Random dice = new Random(seed);
            double density = dice.nextDouble();
            List<Message.Stop> stops = sites.stream()
                    .filter(site -> site.equals("a") || dice.nextBoolean())
                    .map(site -> stop(
                            site,
                            1,
                            sites.stream()
                                    .filter(end -> !end.equals(site) && dice.nextDouble() < density)
                                    .toArray(String[]::new)))
                    .toList();
            List.of(crossed, reported, answers).forEach(List::clear);
            ask(1, 0, stops.toArray(Message.Stop[]::new));
            carry();
            assertThat(crossed)
                    .containsExactlyInAnyOrderElementsOf(stops.stream()
                            .flatMap(stop -> stop.neighbours().stream().map(end -> stop.site() + ">" + end))
                            .toList());
            assertThat(reported).hasSameSizeAs(stops).doesNotHaveDuplicates();
            assertThat(answers).hasSize(1);
            assertThat(answers.get(0).findings())
                    .extracting(Message.Finding::reached)
                    .isEqualTo(stops.stream().map(Message.Stop::neighbours).toList());
        }
    }

    @Test
    void surveysDoNotPileUp() {
        IntStream.range(0, 1000).forEach(nonce -> ask(nonce, 1_000_000, stop("a", 1)));
        carry();
        assertThat(answers).hasSizeGreaterThan(700);
    }

    private Hub start(long run) {
        return new Hub("hub", "h", this, () -> new ClockReading(run, 0));
    }

    private static Message.Stop stop(String site, int cell, String... neighbours) {
        return new Message.Stop(site, List.of(neighbours), List.of(new CellReservations(cell, 1, 1, Map.of(), null)));
    }

    private void ask(long nonce, long patience, Message.Stop... stops) {
        Message.Survey survey = new Message.Survey(List.of(stops), patience);
        hub.receive(Message.Probe.of("leader", 1, nonce, survey), Agent.FULLY_HEALTHY, null);
    }

    private static String found(Message.Echo echo) {
        StringBuilder text = new StringBuilder().append(echo.nonce());
        echo.findings().forEach(found -> text.append(" " + found.visit().site() + found.reached()));
        return text.toString();
    }

    private void carry() {
        while (!messages.isEmpty()) {
            messages.remove().run();
        }
    }

    private void ringTimers() {
        for (int left = timers.size(); left > 0; left--) {
            timers.remove().run();
        }
    }

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        messages.add(() -> {
            if (!dead.contains(site)) {
                at = site;
                probe.reports().forEach(report -> reported.add(site + ":" + report.cell()));
                new Agent(site, this, () -> new ClockReading(0, 0)).receive(probe, Agent.FULLY_HEALTHY);
            }
        });
    }

    @Override
    public void sendAcrossLink(String neighbour, Message message) {
        crossed.add(at + ">" + neighbour);
        sendToSite(neighbour, (Message.Probe) message);
    }

    @Override
    public void sendToNode(String node, Message.Echo echo) {
        if (node.equals("hub")) {
            messages.add(() -> hub.receive(echo, Agent.FULLY_HEALTHY, null));
        } else {
            answers.add(echo);
        }
    }

    @Override
    public void after(long micros, Runnable action) {
        timers.add(action);
    }
}
