package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Once the faults have ended: all capacity comes back, and every query has its decision. */
final class Aftermath {
    private static final int CALLS_AT_ONCE = 500;

    private final Stage stage;
    private final List<Cell> cells;

    /** Fenced cells, and what they own, are left out. */
    Aftermath(Stage stage) {
        this.stage = stage;
        cells = stage.capacity().cells().stream()
                .filter(cell -> !cell.fenced())
                .map(cell -> stage.estate.cells().get(stage.estate.cellIndex(cell.name())))
                .toList();
    }

    void check() throws IOException, InterruptedException {
        awaitEmpty("the traffic");
        askAgain();
        awaitEmpty("the last retry");
        takeEverything();
        awaitEmpty("the last claim");
    }

    /** An owner can take all of a resource only when every loan of it has come back. */
    void takeEverything() throws IOException, InterruptedException {
        takeEach("another cell", owner -> (owner + 1) % cells.size());
        takeEach("its owner", owner -> owner);
    }

    private void awaitEmpty(String since) throws IOException, InterruptedException {
        long startUs = ClientClock.micros();
        boolean empty = Poll.until(Stage.EVENTUALLY, () -> {
            CapacityView view = stage.capacity();
            return view.cells().stream().allMatch(cell -> cell.live() == 0 && (cell.reachable() || cell.fenced()))
                    && view.resources().stream()
                            .allMatch(one -> one.reserved() == 0 || !inService(one.owner()) || isBudget(one));
        });
        stage.verdict.require(
                empty, "nothing is reserved, %.1f s after %s".formatted((ClientClock.micros() - startUs) / 1e6, since));
    }

    /** The audit holds these replies against the earlier ones. */
    private void askAgain() throws IOException, InterruptedException {
        List<Query> queries = stage.crowd.sample().where(one -> cells.contains(stage.homeOf(one))).queries().stream()
                .map(Observed::query)
                .toList();
        int left = untilEach(queries, query -> {
            TollgateClient client = stage.crowd.clientOf(query.id());
            return client.get(query.id())
                    .thenCompose(found -> found.record() != null
                            ? CompletableFuture.completedFuture(true)
                            : client.submit(query).thenApply(record -> true));
        });
        stage.verdict.require(
                left == 0, "%,d of %,d queries have a decision".formatted(queries.size() - left, queries.size()));
    }

    private void takeEach(String who, Function<Integer, Integer> takerOf) throws IOException, InterruptedException {
        List<Resource> resources = stage.resources().stream()
                .filter(one -> one.kind() != Resource.Kind.QUOTA && cells.contains(ownerOf(one)))
                .toList();
        long startUs = ClientClock.micros();
        int left = untilEach(resources, resource -> {
            Cell taker = cells.get(takerOf.apply(cells.indexOf(ownerOf(resource))));
            return stage.crowd
                    .reserve(stage.claim(
                                    resource,
                                    1 - guaranteedShare(resource),
                                    stage.estate
                                            .suffixOf(stage.estate.cellIndex(taker.name()))
                                            .substring(1))
                            .withMaxWaitS(10))
                    .thenCompose(Aftermath::admittedAndEnded);
        });
        stage.verdict.require(
                left == 0,
                "%d of %d resources were each taken whole by one query from %s, in %.1f s"
                        .formatted(
                                resources.size() - left,
                                resources.size(),
                                who,
                                (ClientClock.micros() - startUs) / 1e6));
    }

    private static CompletableFuture<Boolean> admittedAndEnded(Reservation reservation) {
        return reservation.complete(null).thenApply(record -> record.lease() != null);
    }

    /** Repeats the call for each item until it says true. Returns for how many it never did. */
    private static <T> int untilEach(List<T> items, Function<T, CompletableFuture<Boolean>> call)
            throws IOException, InterruptedException {
        List<T> left = new ArrayList<>(items);
        boolean unused = Poll.until(Stage.EVENTUALLY, () -> {
            for (int end = left.size(); end > 0; end -= CALLS_AT_ONCE) {
                List<T> some = left.subList(Math.max(0, end - CALLS_AT_ONCE), end);
                var answers = some.stream().map(call).toList().iterator();
                some.removeIf(
                        item -> answers.next().exceptionally(fault -> false).join());
            }
            return left.isEmpty();
        });
        return left.size();
    }

    /** Bills outlive their leases. */
    private static boolean isBudget(CapacityView.ResourceView resource) {
        return BillingPeriod.of(resource.name()) != null;
    }

    private double guaranteedShare(Resource resource) {
        return stage.estate.topology().tenants().stream()
                .mapToDouble(tenant ->
                        tenant.guaranteedCores().getOrDefault(resource.name(), 0.0) * 1000 / resource.capacity())
                .sum();
    }

    private Cell ownerOf(Resource resource) {
        return stage.estate.cells().get(resource.owner());
    }

    private boolean inService(String cell) {
        return cells.stream().anyMatch(one -> one.name().equals(cell));
    }
}
