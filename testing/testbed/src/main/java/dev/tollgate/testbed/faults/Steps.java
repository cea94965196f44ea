package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.Reservation;
import dev.tollgate.console.Fencing;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an operator and single clients do in a script, by the names of sites and cells. */
final class Steps {
    private final Stage stage;
    private int ids;

    Steps(Stage stage) {
        this.stage = stage;
    }

    /** A query whose home is that site's, and which needs those cores at the other. */
    Query cores(String home, String site, double cores) {
        Input input = new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
        return Query.of("step" + ++ids + "@" + home, 8, List.of(input)).withValue(Crowd.PRICELESS);
    }

    /** A query that moves those gigabytes slowly over the link. */
    Query transfer(String home, String from, String to, double gb) {
        Input input = new Input("", List.of(from), gb, 0.1, 0, false, null, List.of(from, to));
        return Query.builder("step" + ++ids + "@" + home, 3600, List.of(input))
                .value(Crowd.PRICELESS)
                .leaseS(5)
                .computeSites(List.of(to))
                .build();
    }

    Reservation ask(Query query) {
        return await(stage.crowd.reserve(query));
    }

    /** Asks, and ends an admission at once. Returns the reason for a rejection, or else "admitted". */
    String tryOut(Query query) {
        try (Reservation reservation = ask(query)) {
            return outcome(reservation);
        }
    }

    static String outcome(Reservation reservation) {
        return reservation.record().decision() instanceof Decision.Rejection no ? no.reason() : "admitted";
    }

    /** Asks under new IDs until one may run. */
    Reservation take(Query query) throws IOException, InterruptedException {
        List<Reservation> answers = new ArrayList<>();
        if (!Poll.until(Stage.EVENTUALLY, () -> {
            answers.add(
                    0,
                    ask(query.withId(QueryId.tagged(query.id(), "." + answers.size()))
                            .withMaxWaitS(5)));
            return answers.get(0).mayRun();
        })) {
            throw new IOException(query.inputs() + " was never admitted, but " + outcome(answers.get(0)));
        }
        return answers.get(0);
    }

    Cell cell(String name) {
        return stage.estate.cells().get(stage.estate.cellIndex(name));
    }

    void move(String heir, List<String> sites, List<String> tenants, @Nullable Integer leasesEndInS)
            throws IOException, InterruptedException {
        Assignment assignment = new Assignment(false, sites, tenants, null, leasesEndInS);
        TopologyView answer = stage.change("/v1/cells/" + heir, assignment, TopologyView.class);
        stage.estate = new Estate(answer.charter());
        stage.verdict.note("moved " + sites + " and " + tenants + " to " + heir);
    }

    /** The runbook's step for a lost cell. */
    void moveAllOf(String lost, String heir, int leasesEndInS) throws IOException, InterruptedException {
        move(heir, cell(lost).sites(), stage.estate.tenantsOwnedBy(stage.estate.cellIndex(lost)), leasesEndInS);
    }

    /** Only its replicas die. Its sites go on answering. */
    Fault loseAndFence(String lost) throws IOException, InterruptedException {
        Fault death = stage.saboteur.kill(stage.replicas(cell(lost)));
        stage.pass(6);
        Fencing.fence(stage.operator, lost);
        return death;
    }

    /** The audit needs its history. */
    void reviveForTheAudit(Fault death, String lost) throws IOException, InterruptedException {
        death.repair();
        Poll.await(Stage.EVENTUALLY, () -> Contention.allReleased(stage, cell(lost)));
    }
}
