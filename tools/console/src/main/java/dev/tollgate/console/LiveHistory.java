package dev.tollgate.console;

import dev.tollgate.audit.EventSource;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Event;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The histories as a running cluster serves them. The next pages travel while the last one is checked. */
public final class LiveHistory implements EventSource {
    private static final int PAGE = 2000;
    private static final int PAGES_AHEAD = 4;

    private record Place(String cell, long after) {}

    private final TollgateClient client;
    private final @Nullable List<String> only;
    private final long skipped;
    private final Map<Place, CompletableFuture<List<Event>>> ahead = new HashMap<>();

    public LiveHistory(TollgateClient client) {
        this(client, null, 0);
    }

    /** Only these cells' histories, or all if null. */
    public LiveHistory(TollgateClient client, @Nullable List<String> only, long skipped) {
        this.skipped = skipped;
        this.only = only;
        this.client = client;
    }

    /** Throws now what an audit would throw later if the token may not read events. */
    public void checkAccess() {
        client.blocking().capacity().cells().stream()
                .filter(CapacityView.CellView::reachable)
                .limit(1)
                .forEach(cell -> client.blocking().events(cell.name(), cell.seq()));
    }

    @Override
    public boolean partial() {
        return only != null;
    }

    @Override
    public List<String> cells() {
        return only != null
                ? only
                : client.blocking().capacity().cells().stream()
                        .map(CapacityView.CellView::name)
                        .toList();
    }

    @Override
    public List<Event> page(String cell, long after) throws IOException {
        CompletableFuture<List<Event>> early = ahead.remove(new Place(cell, after));
        List<Event> page = early != null ? await(early) : List.of();
        // The end of the history counts only if it was asked for now.
        page = page.isEmpty() ? await(client.events(cell, after, (int) (PAGE - after % PAGE))) : page;
        long last = page.isEmpty() ? after : page.get(page.size() - 1).seq();
        for (int step = 0; step < PAGES_AHEAD && !page.isEmpty() && last % PAGE == 0; step++) {
            var unused = ahead.computeIfAbsent(
                    new Place(cell, last + (long) step * PAGE), next -> client.events(cell, next.after(), PAGE));
        }
        return page;
    }

    @Override
    public long skipped() {
        return skipped;
    }

    /** The capacity view is only a guess at it. An empty page is the proof. */
    @Override
    public long horizon(String cell) throws IOException {
        long horizon = await(client.capacity()).cells().stream()
                .filter(view -> view.name().equals(cell))
                .mapToLong(CapacityView.CellView::seq)
                .sum();
        for (long step = 1000; !await(client.events(cell, horizon)).isEmpty(); step *= 2) {
            horizon += step;
        }
        return horizon;
    }

    private static <T> T await(CompletableFuture<T> answer) throws IOException {
        try {
            return BlockingClient.await(answer);
        } catch (TollgateException fault) {
            if (fault.status() == 401 || fault.status() == 403) {
                throw fault;
            }
            throw new IOException(fault.getMessage(), fault);
        }
    }
}
