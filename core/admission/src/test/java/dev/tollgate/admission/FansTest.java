package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.admission.liveness.Hub;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Rounds that fan out from a hub at site h. Each agent's node has its site's name. Messages move one hop at a time. */
class FansTest {
    private record Letter(String site, Message message) {}

    private final Map<String, Hub> agents = new HashMap<>();
    private final List<Letter> letters = new ArrayList<>();
    private final List<Letter> heldUp = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final Map<String, List<Message.Echo>> heard = new HashMap<>();
    private final List<String> crossed = new ArrayList<>();
    private final List<String> reported = new ArrayList<>();
    private final Set<String> stalled = new HashSet<>();
    private int echoesToHub;

    @Test
    void theLeaderThatBeginsARoundHearsOfEveryLinkAfterTwoHopsAndOthersAfterThree() {
        ask("far", 1, 20_000, stop("a", "c"));
        ask("own", 2, 0, stop("a", "b"), stop("b", "c"), stop("c", "a"));
        hop();
        hop();
        assertThat(proven("own", 2)).containsExactly("a", "a>b", "a>c", "b", "b>c", "c", "c>a");
        assertThat(heard.get("own")).hasSize(3);
        assertThat(proven("far", 1)).isEmpty();
        hop();
        assertThat(proven("far", 1)).containsExactly("a", "a>c", "h");
        assertThat(echoesToHub).isEqualTo(3);
    }

    @Test
    void aStalledSiteHoldsUpOnlyItsOwnLinks() {
        stalled.add("a");
        ask("own", 1, 0, stop("a", "c"), stop("b", "c"), stop("c", "b"));
        carry();
        assertThat(proven("own", 1)).containsExactly("b", "c", "c>b");
        ringTimers();
        assertThat(proven("own", 1)).contains("b>c").doesNotContain("a", "a>c");

        resume();
        assertThat(proven("own", 1)).contains("a", "a>c");
    }

    @Test
    void aLateCrossingCountsOnlyForItsOwnRound() {
        stalled.add("a");
        ask("own", 1, 0, stop("a", "c"), stop("b", "c"), stop("c"));
        carry();
        ask("own", 2, 0, stop("a", "c"), stop("b", "c"), stop("c"));
        carry();
        heldUp.remove(1);
        resume();
        ringTimers();
        carry();

        assertThat(proven("own", 1)).contains("a>c", "b>c");
        assertThat(proven("own", 2)).contains("b>c").doesNotContain("a", "a>c");
    }

    @Test
    void everyLinkIsCrossedOnceAndEverySiteAnswersAtMostOnceWithNoTimer() {
        List<String> sites = List.of("h", "a", "b", "c", "d", "e", "f", "g");
        for (int seed = 0; seed < 300; seed++) {
            Random dice = new Random(seed);
            double density = dice.nextDouble();
            Message.Stop[] stops = sites.stream()
                    .filter(site -> site.equals("a") || dice.nextBoolean())
                    .map(site -> stop(
                            site,
                            sites.stream()
                                    .filter(end -> !end.equals(site) && dice.nextDouble() < density)
                                    .toArray(String[]::new)))
                    .toArray(Message.Stop[]::new);
            List<String> links = new ArrayList<>();
            for (Message.Stop stop : stops) {
                stop.neighbours().forEach(end -> links.add(stop.site() + ">" + end));
            }
            crossed.clear();
            reported.clear();
            echoesToHub = 0;
            ask("own", seed, 0, stops);
            carry();

            assertThat(crossed).containsExactlyInAnyOrderElementsOf(links);
            assertThat(reported).hasSameSizeAs(stops).doesNotHaveDuplicates();
            assertThat(proven("own", seed)).containsAll(reported).containsAll(links);
            assertThat(echoesToHub).isLessThanOrEqualTo(sites.size());
        }
    }

    private static Message.Stop stop(String site, String... neighbours) {
        return new Message.Stop(site, List.of(neighbours), List.of(new CellReservations(1, 1, 1, Map.of(), null)));
    }

    private void ask(String leader, long nonce, long patience, Message.Stop... stops) {
        heard.putIfAbsent(leader, new ArrayList<>());
        Message.Survey survey = new Message.Survey(List.of(stops), patience, true);
        agent("h").receive(Message.Probe.of(leader, 1, nonce, survey), Agent.FULLY_HEALTHY, null);
    }

    private Set<String> proven(String leader, long nonce) {
        Set<String> proven = new TreeSet<>();
        for (Message.Echo echo : heard.get(leader)) {
            if (echo.nonce() == nonce) {
                proven.add(echo.to());
                for (Message.Finding found : echo.findings()) {
                    proven.add(found.visit().site());
                    found.reached().forEach(end -> proven.add(found.visit().site() + ">" + end));
                }
            }
        }
        return proven;
    }

    private void hop() {
        List<Letter> due = List.copyOf(letters);
        letters.clear();
        for (Letter letter : due) {
            if (stalled.contains(letter.site)) {
                heldUp.add(letter);
                continue;
            }
            if (letter.message instanceof Message.Probe probe) {
                probe.reports().forEach(report -> reported.add(letter.site));
            }
            agent(letter.site).receive(letter.message, Agent.FULLY_HEALTHY, null);
        }
    }

    private void carry() {
        while (!letters.isEmpty()) {
            hop();
        }
    }

    private void resume() {
        stalled.clear();
        letters.addAll(heldUp);
        heldUp.clear();
        carry();
    }

    private void ringTimers() {
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    private Hub agent(String site) {
        return agents.computeIfAbsent(
                site, unused -> new Hub(site, site, new Wires(site), () -> new ClockReading(0, 0)));
    }

    private final class Wires implements Hub.Wires {
        private final String here;

        Wires(String here) {
            this.here = here;
        }

        @Override
        public void sendToSite(String site, Message.Probe probe) {
            letters.add(new Letter(site, probe));
        }

        @Override
        public void sendAcrossLink(String neighbour, Message message) {
            crossed.add(here + ">" + neighbour);
            letters.add(new Letter(neighbour, message));
        }

        @Override
        public void sendToNode(String node, Message.Echo echo) {
            if (heard.containsKey(node)) {
                heard.get(node).add(echo);
            } else {
                echoesToHub++;
                letters.add(new Letter(node, echo));
            }
        }

        @Override
        public void after(long micros, Runnable action) {
            timers.add(action);
        }
    }
}
