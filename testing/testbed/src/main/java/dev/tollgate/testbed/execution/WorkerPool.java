package dev.tollgate.testbed.execution;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Mesh;
import dev.tollgate.worker.Note;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The driver's connections to all the workers. */
final class WorkerPool {
    private final List<ClusterFile.Node> workers;
    private final Mesh<Note> mesh;
    private final Map<String, WorkerConnection> hands = new HashMap<>();
    private final Map<String, Connection<Note>> greeted = new HashMap<>();

    WorkerPool(List<ClusterFile.Node> workers, Mesh<Note> mesh) {
        this.workers = workers;
        this.mesh = mesh;
    }

    /** Dials those that are not connected, and asks all for a heartbeat. */
    void greet() {
        for (ClusterFile.Node worker : workers) {
            URI url = URI.create(worker.url());
            WorkerConnection known = hands.get(worker.name());
            Connection<Note> connection = known != null && !known.connection.closed()
                    ? known.connection
                    : mesh.to(url.getHost() + ":" + (url.getPort() + 1));
            greeted.put(worker.name(), connection);
            if (known == null || known.isLost()) {
                hands.put(worker.name(), new WorkerConnection(worker.name(), worker.site(), connection));
            }
            connection.send(new Note.Hello());
        }
    }

    /** Tells {@code rejoined} of a worker that is back on a new connection. */
    void hear(Note.Heartbeat heartbeat, Connection<Note> from, Consumer<WorkerConnection> rejoined) {
        for (WorkerConnection hand : hands.values()) {
            if (hand.connection.equals(from)) {
                hand.hear(heartbeat);
            } else if (from.equals(greeted.get(hand.name)) && hand.tryRejoin(from, heartbeat)) {
                rejoined.accept(hand);
            }
        }
    }

    long usableCount() {
        return hands.values().stream().filter(WorkerConnection::usable).count();
    }

    /** Throws a {@link NoSuchElementException} if the site has no worker left, as does {@link #anyAt}. */
    WorkerConnection freestAt(String site) {
        return withCoresAt(site).stream()
                .max(Comparator.comparingLong(WorkerConnection::freeMillicores))
                .orElseThrow();
    }

    WorkerConnection anyAt(String site) {
        return anyOf(at(site, worker -> true));
    }

    List<WorkerConnection> withCoresAt(String site) {
        return at(site, WorkerConnection::hasCores);
    }

    static WorkerConnection anyOf(List<WorkerConnection> there) {
        return there.get(ThreadLocalRandom.current().nextInt(there.size()));
    }

    private List<WorkerConnection> at(String site, Predicate<WorkerConnection> isFit) {
        List<WorkerConnection> usable = hands.values().stream()
                .filter(member -> member.site.equals(site) && member.usable())
                .filter(isFit)
                .toList();
        if (usable.isEmpty()) {
            throw new NoSuchElementException(site + " had no worker");
        }
        List<WorkerConnection> fresh =
                usable.stream().filter(WorkerConnection::fresh).toList();
        return fresh.isEmpty() ? usable : fresh;
    }
}
