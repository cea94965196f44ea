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

/** The driver's connections to all the workers. */
final class Crew {
    private final List<ClusterFile.Node> workers;
    private final Mesh<Note> mesh;
    private final Map<String, Hand> hands = new HashMap<>();

    Crew(List<ClusterFile.Node> workers, Mesh<Note> mesh) {
        this.workers = workers;
        this.mesh = mesh;
    }

    /** Dials those that are not connected, and asks all for a heartbeat. */
    void greet() {
        for (ClusterFile.Node worker : workers) {
            URI url = URI.create(worker.url());
            Connection<Note> connection = mesh.to(url.getHost() + ":" + (url.getPort() + 1));
            Hand known = hands.get(worker.name());
            if (known == null || !known.connection.equals(connection)) {
                hands.put(worker.name(), new Hand(worker.name(), worker.site(), connection));
            }
            connection.send(new Note.Hello());
        }
    }

    void hear(Note.Heartbeat heartbeat, Connection<Note> from) {
        hands.values().stream().filter(hand -> hand.connection.equals(from)).forEach(hand -> hand.hear(heartbeat));
    }

    long usableCount() {
        return hands.values().stream().filter(Hand::usable).count();
    }

    /** Throws a {@link NoSuchElementException} if the site has no worker left, as does {@link #anyAt}. */
    Hand freestAt(String site) {
        return at(site).stream()
                .max(Comparator.comparingLong(Hand::freeMillicores))
                .orElseThrow();
    }

    Hand anyAt(String site) {
        List<Hand> there = at(site);
        return there.get(ThreadLocalRandom.current().nextInt(there.size()));
    }

    private List<Hand> at(String site) {
        List<Hand> usable = hands.values().stream()
                .filter(hand -> hand.site.equals(site) && hand.usable())
                .toList();
        if (usable.isEmpty()) {
            throw new NoSuchElementException(site + " had no worker");
        }
        List<Hand> fresh = usable.stream().filter(Hand::fresh).toList();
        return fresh.isEmpty() ? usable : fresh;
    }
}
