package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.Fencing;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scripts in which cells want the same resource. */
final class Contention {
    private static final int CLAIMS_TO_FILL = 100;
    private static final int OVERSUBSCRIPTION = 5;
    private static final double LONG_LEASE_S = 60;

    private Contention() {}

    /** When all claims leave at one instant, no cell has heard of any other's before it plans its own. */
    static void grab(Stage stage) throws IOException, InterruptedException {
        stage.drain();
        Resource link = Collections.min(stage.links(), Comparator.comparingDouble(Resource::usdPerGb));
        for (double value : new double[] {Crowd.PRICELESS, 1}) {
            for (double spreadS : new double[] {0, 1}) {
                Poll.await(
                        Stage.EVENTUALLY,
                        () -> stage.capacity().cells().stream().allMatch(cell -> cell.live() == 0));
                stage.pass(2);
                grab(stage, link, value, spreadS);
            }
        }
    }

    private static void grab(Stage stage, Resource link, double value, double spreadS) throws InterruptedException {
        int count = CLAIMS_TO_FILL * OVERSUBSCRIPTION;
        List<CompletableFuture<Reservation>> claims = new ArrayList<>();
        long startUs = ClientClock.micros();
        for (int i = 0; i < count; i++) {
            stage.pass(Math.max(0, spreadS * i / count - (ClientClock.micros() - startUs) / 1e6));
            String site = stage.sites().get(i % stage.sites().size());
            claims.add(stage.crowd.reserve(
                    stage.claim(link, 1.0 / CLAIMS_TO_FILL, site).withValue(value)));
        }
        List<Reservation> answers = claims.stream().map(BlockingClient::await).toList();
        double percent = 100.0
                / link.capacity()
                * answers.stream()
                        .filter(Reservation::mayRun)
                        .mapToLong(held -> held.placement().reserved().kbps().getOrDefault(link.name(), 0L))
                        .sum();
        String what = "%d claims of value %.0f within %.0f s hold %.1f%% of %s"
                .formatted(count, value, spreadS, percent, link.name());
        stage.verdict.require(percent <= 100.000001, what + ": at most 100%");
        stage.verdict.target(
                percent >= 90,
                "  at least 90%; "
                        + stage.crowd.sample().sentIn(startUs, Long.MAX_VALUE).figures());
        answers.forEach(Reservation::close);
    }

    /**
     * A cell dies for good while its client holds most of another cell's link. The audit sees an overlap if the link is
     * given away before that client must have stopped.
     */
    static void fence(Stage stage) throws IOException, InterruptedException {
        if (stage.estate.cellCount() == 1) {
            throw new InvalidInputException("--cells", "is 1, so no cell could fence another. Give 2 or more.");
        }
        Cell lost = stage.estate.cells().get(0);
        Resource link =
                stage.any(stage.links().stream().filter(one -> one.owner() != 0).toList());
        String ownerSite = stage.estate.site(link.from()).name();
        take(stage, link, lost.sites().get(0));
        Fault death = stage.saboteur.kill(stage.replicas(lost));
        stage.pass(4);
        long held = stage.capacity().loans().stream()
                .filter(loan ->
                        loan.borrower().equals(lost.name()) && loan.resource().equals(link.name()))
                .mapToLong(loan -> loan.amount())
                .sum();
        stage.verdict.require(
                2 * held > link.capacity(),
                "the operator sees that it holds %,d kbit/s of %s".formatted(held, link.name()));
        Fencing.fence(stage.operator, lost.name());
        long fencedUs = ClientClock.micros();
        take(stage, link, ownerSite).close();
        stage.verdict.note(
                "its loan came back %.1f s after the fence".formatted((ClientClock.micros() - fencedUs) / 1e6));
        stage.verdict.note("the others meanwhile: "
                + stage.crowd
                        .sample()
                        .sentIn(fencedUs, Long.MAX_VALUE)
                        .where(one -> !stage.homeOf(one).equals(lost))
                        .figures());
        stage.drain();
        new Aftermath(stage).takeEverything();
        // Against the operator's word, and so only now that no client asks it anything: the audit needs its history.
        death.repair();
        Poll.await(Stage.EVENTUALLY, () -> allReleased(stage, lost));
    }

    static boolean allReleased(Stage stage, Cell cell) {
        List<Event> history = new ArrayList<>();
        try {
            boolean more = true;
            while (more) {
                more = history.addAll(stage.operator.blocking().events(cell.name(), history.size()));
            }
        } catch (TollgateException notBackYet) {
            return false;
        }
        return history.stream().filter(Event.Admit.class::isInstance).count()
                == history.stream().filter(Event.Release.class::isInstance).count();
    }

    private static Reservation take(Stage stage, Resource link, String site) throws IOException {
        long deadlineUs = ClientClock.micros() + Stage.EVENTUALLY.toMillis() * 1000;
        while (ClientClock.micros() < deadlineUs) {
            Query claim = stage.claim(link, 0.6, site).withLeaseS(LONG_LEASE_S).withMaxWaitS(5);
            Reservation reservation = BlockingClient.await(stage.crowd.reserve(claim));
            if (reservation.mayRun()) {
                return reservation;
            }
        }
        throw new IOException(site + " never got most of " + link.name());
    }
}
