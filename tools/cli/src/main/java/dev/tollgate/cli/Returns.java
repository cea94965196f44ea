package dev.tollgate.cli;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.CapacityView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Whether one of the lost cells has answered. It never blocks, since with no node left a call takes the whole patience. */
final class Returns implements BooleanSupplier {
    private final TollgateClient client;
    private final List<String> lost;
    private CompletableFuture<Boolean> asked = CompletableFuture.completedFuture(false);

    Returns(TollgateClient client, List<String> lost) {
        this.client = client;
        this.lost = lost;
    }

    static List<String> livingCells(CapacityView capacity) {
        return capacity.cells().stream()
                .filter(cell -> cell.reachable() && !cell.fenced())
                .map(CapacityView.CellView::name)
                .toList();
    }

    @Override
    public boolean getAsBoolean() {
        if (asked.isDone() && !asked.join()) {
            asked = client.capacity()
                    .handle((capacity, silent) ->
                            capacity != null && livingCells(capacity).stream().anyMatch(lost::contains));
        }
        return asked.getNow(false);
    }
}
