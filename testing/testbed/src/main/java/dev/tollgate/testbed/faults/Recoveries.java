package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Resource;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Scripts that also measure what a fault costs. */
final class Recoveries {
    private static final long SECOND_US = 1_000_000;
    private static final int CRASHES = 20;
    private static final double CALM_S = 30;

    private Recoveries() {}

    /** Just before each crash, every site asks for a piece of the victim and of each link from it. */
    static void siteCrashes(Stage stage) throws IOException, InterruptedException {
        List<Long> crashesUs = new ArrayList<>();
        for (int crash = 0; crash < CRASHES; crash++) {
            String site = stage.any(stage.sites());
            for (Resource resource : stage.resources()) {
                if (resource.from() == stage.estate.siteIndex(site)) {
                    stage.sites().forEach(submitter -> abandon(stage, stage.claim(resource, 0.03, submitter)));
                }
            }
            stage.pass(0.15 * stage.random.nextDouble());
            Fault fault = stage.saboteur.crash(site);
            crashesUs.add(ClientClock.micros());
            stage.endure(fault, 2);
        }
        stage.drain();
        Sample all = stage.crowd.sample();
        var caught = crashesUs.stream()
                .mapToInt(atUs -> all.where(one -> one.sentUs() < atUs && one.answeredUs() > atUs)
                        .size())
                .summaryStatistics();
        stage.verdict.target(
                caught.getMin() > 0,
                "each crash caught %d to %d queries in the middle".formatted(caught.getMin(), caught.getMax()));
    }

    private static void abandon(Stage stage, Query query) {
        stage.crowd.calls.after(0, () -> stage.crowd.reserve(query).thenAccept(held -> held.abandon()));
    }

    static void leadersAtPeak(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            stage.pass(20);
            var leader = stage.leader(cell);
            long killedUs = ClientClock.micros();
            Fault fault = stage.saboteur.kill(List.of(leader));
            long deadUs = ClientClock.micros();
            stage.pass(12);
            Sample all = stage.crowd.sample();
            double seconds = (deadUs - killedUs) / 1e6
                    + stage.awaitFirst(
                            one -> one.admitted() && stage.homeOf(one).equals(cell), deadUs);
            stage.verdict.recovery(seconds, 5, "%s admits again after %.1f s".formatted(cell.name(), seconds));
            stage.verdict.note("  its own, sent meanwhile: "
                    + all.where(one -> stage.homeOf(one).equals(cell))
                            .sentIn(killedUs, killedUs + 2 * SECOND_US)
                            .figures());
            Sample elsewhere = all.where(one -> !stage.homeOf(one).equals(cell));
            Sample unrelated = elsewhere.where(one -> Collections.disjoint(one.sites(), cell.sites())
                    && QueryId.siteOf(one.query().id()) != null);
            compare(stage, unrelated, killedUs);
            stage.verdict.note("  all other cells' queries: "
                    + elsewhere.sentIn(killedUs, killedUs + 5 * SECOND_US).figures());
            stage.endure(fault, 0);
        }
    }

    private static void compare(Stage stage, Sample unrelated, long killedUs) {
        Sample before = unrelated.sentIn(killedUs - 10 * SECOND_US, killedUs - 2 * SECOND_US);
        Sample after = unrelated.sentIn(killedUs, killedUs + 5 * SECOND_US);
        stage.verdict.note("  unrelated, before: " + before.figures());
        stage.verdict.target(
                after.where(Observed::unreachable).size() == 0
                        && after.admittedPercent() >= before.admittedPercent() - 5
                        && after.waitMs(99) <= 1.5 * before.waitMs(99) + 100,
                "  unrelated, in the next 5 s: " + after.figures());
    }

    /** The last region is cut off. The calm before it is the figure to compare layouts of cells by. */
    static void regionCutOff(Stage stage, double seconds) throws IOException, InterruptedException {
        List<String> region = stage.regionOf(stage.sites().get(stage.sites().size() - 1));
        stage.pass(CALM_S / 2);
        long calmUs = ClientClock.micros();
        stage.pass(CALM_S);
        Fault cut = stage.saboteur.cutOff(region);
        long cutUs = ClientClock.micros();
        stage.pass(seconds);
        long healedUs = ClientClock.micros();
        cut.repair();
        stage.settle();
        stage.pass(15);
        stage.drain();
        Sample all =
                stage.crowd.sample().where(one -> QueryId.siteOf(one.query().id()) != null);
        stage.verdict.note(
                "before the cut: " + all.sentIn(calmUs, cutUs - 2 * SECOND_US).figures());
        Predicate<Observed> inside =
                one -> region.contains(QueryId.siteOf(one.query().id()));
        Sample during = all.sentIn(cutUs, healedUs);
        judgeSide(stage, "inside the cut", during.where(inside), healedUs, region::contains);
        judgeSide(stage, "outside it", during.where(inside.negate()), healedUs, site -> !region.contains(site));
        double backS =
                all.where(inside).where(one -> !region.containsAll(one.sites())).secondsToFirstAdmission(healedUs);
        stage.verdict.require(
                Double.isFinite(backS), "the first admission across it came %.1f s after the repair".formatted(backS));
        stage.verdict.note("from 5 s after: "
                + all.sentIn(healedUs + 5 * SECOND_US, Long.MAX_VALUE).figures());
    }

    private static void judgeSide(Stage stage, String side, Sample sent, long healedUs, Predicate<String> near) {
        Sample admitted = sent.where(one -> one.admitted() && one.answeredUs() < healedUs);
        int across = admitted.where(one -> !one.sites().stream().allMatch(near)).size();
        stage.verdict.note(side + ": " + sent.figures());
        boolean hasACell = stage.estate.cells().stream()
                .anyMatch(cell -> 2 * cell.replicaSites().stream().filter(near).count()
                        > cell.replicaSites().size());
        stage.verdict.require(
                admitted.size() > 0 || !hasACell, "  %,d admitted while it lasted".formatted(admitted.size()));
        stage.verdict.require(across == 0, "  %d admitted across it".formatted(across));
    }
}
