package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Scripts on {@link NineSites} about what a holder was told, and about sites that change hands. */
final class HeldPromises {
    private HeldPromises() {}

    /** eu has drained of eu3 before it is lost, and has been outwaited for eu2 before that moves again. */
    static void movedAgain(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        steps.move("ap", List.of("eu3"), List.of(), null);
        Reservation running = steps.take(steps.cores("ap1", "eu3", 100));
        steps.move("na", List.of("eu3"), List.of(), null);
        stage.pass(3);
        Fault death = steps.loseAndFence("eu");
        steps.moveAllOf("eu", "ap", 5);
        stage.verdict.require(running.mayRun(), "a query at eu3 ran through it all");
        running.close();
        steps.take(steps.cores("ap1", "eu2", NineSites.CORES)).close();
        steps.move("na", List.of("eu2"), List.of(), null);
        for (String site : List.of("eu2", "eu3")) {
            steps.take(steps.cores("na1", site, NineSites.CORES)).close();
            stage.verdict.note("all of " + site + " is in use again");
        }
        steps.reviveForTheAudit(death, "eu");
    }

    static void unheardReplacement(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        Reservation old = steps.take(steps.cores("na1", "na2", NineSites.CORES).withLeaseS(600));
        Reservation blocker = steps.take(steps.cores("na1", "na3", NineSites.CORES));
        Query next = steps.cores("na1", "na3", NineSites.CORES)
                .withReplaces(old.id())
                .withMaxWaitS(120)
                .withLeaseS(5);
        try (TollgateClient impatient = stage.crowd.newClient()) {
            var unused = impatient.submit(next);
            Poll.await(
                    Stage.EVENTUALLY,
                    () -> stage.operator.blocking().get(next.id()).waiting());
            await(stage.crowd.clientOf(next.id()).get(next.id()));
        }
        await(stage.crowd.clientOf(old.id()).renew(old.id()));
        blocker.close();
        stage.verdict.require(
                Poll.until(
                        Stage.EVENTUALLY,
                        () -> !stage.operator.blocking().get(next.id()).waiting()),
                "the replacement is decided, and its client never asks again");
        for (String when : List.of("while the replacement is held", "once that has expired")) {
            String outcome = steps.tryOut(steps.cores("na1", "na2", NineSites.CORES));
            stage.verdict.require(
                    old.mayRun() && !outcome.equals("admitted"), when + ", another query for na2 gets " + outcome);
            stage.pass(7);
        }
        old.close();
        steps.take(steps.cores("na1", "na2", NineSites.CORES)).close();
    }

    /** It reads the reply as it comes, since the Java client works {@code may_run} out for itself. */
    static void lapsedLongLease(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        Reservation held = steps.take(steps.cores("ap1", "eu2", NineSites.CORES).withLeaseS(100));
        TollgateClient holder = stage.crowd.clientOf(held.id());
        Fault cut = stage.saboteur.cutOff(NineSites.sitesOf("ap"));
        CompletableFuture<Reservation> other =
                stage.crowd.reserve(steps.cores("eu1", "eu2", NineSites.CORES).withMaxWaitS(170));
        int emptyPromises = 0;
        for (int readsLeft = 10; readsLeft > 0; readsLeft -= other.isDone() ? 1 : 0) {
            JsonNode reply = holder.request("GET", "/v1/queries/" + held.id(), null, JsonNode.class)
                    .completeOnTimeout(MissingNode.getInstance(), 3, TimeUnit.SECONDS)
                    .exceptionally(unanswered -> MissingNode.getInstance())
                    .join();
            emptyPromises += reply.path("may_run").asBoolean()
                            && reply.at("/lease/remaining_s").asDouble() <= 0
                    ? 1
                    : 0;
            stage.pass(0.5);
        }
        stage.verdict.require(
                await(other).mayRun() && !held.mayRun(), "eu2 goes to another query once its holder has stopped");
        stage.verdict.require(emptyPromises == 0, emptyPromises + " replies said may_run, and promised no time");
        await(other).close();
        stage.endure(cut, 0);
        await(holder.cancel(held.id()));
    }

    static void pausedOwner(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        Reservation held = steps.take(steps.cores("ap1", "eu2", 100).withLeaseS(30));
        Node leader = stage.leader(steps.cell("ap"));
        Fault pause = stage.saboteur.pause(stage.replicas(steps.cell("eu")));
        stage.pass(2);
        Fault death = stage.saboteur.kill(List.of(leader));
        stage.pass(38);
        stage.verdict.require(held.mayRun(), "a 30 s lease outlasts its owner's pause and its own cell's election");
        pause.repair();
        stage.endure(death, 0);
        held.close();
    }

    static void replacementAfterAMove(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        Reservation old = steps.take(steps.cores("na1", "na3", 290));
        steps.move("ap", List.of("na3"), List.of(), null);
        stage.pass(5);
        try (old;
                Reservation smaller = await(old.replace(steps.cores("na1", "na3", 100)))) {
            stage.verdict.require(smaller.mayRun(), "100 cores in place of 290: " + Steps.outcome(smaller));
        }
    }
}
