package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.ProvenDate;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.Tampering;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Ways to change what passes between the core and its world. */
final class PlantedBugs {
    private PlantedBugs() {}

    static Tampering inAnswers(Function<Answer, List<Answer>> bug) {
        return new Tampering() {
            @Override
            public List<Answer> answered(Answer answer) {
                return bug.apply(answer);
            }
        };
    }

    static Tampering inEchoes(Function<Message.Echo, List<Message>> bug) {
        return new Tampering() {
            @Override
            public List<Message> heard(Message message) {
                return message instanceof Message.Echo echo ? bug.apply(echo) : List.of(message);
            }
        };
    }

    static Tampering inEntries(UnaryOperator<Entry> bug) {
        return new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                List<Entry> entries = batch.entries().stream().map(bug).toList();
                return new Batch(batch.epoch(), batch.seq(), batch.timeMs(), entries);
            }
        };
    }

    /** The ledger's date is months ahead at each proof, so it soon forgets each bill. */
    static Tampering forgettingBills() {
        return inEntries(entry -> {
            if (!(entry instanceof Entry.DateProven proven)) {
                return entry;
            }
            long dateMs = proven.date().bounds().earliestMs();
            long aheadMs = dateMs / 1000 % 10_000 * Duration.ofDays(31).toMillis();
            return new Entry.DateProven(new ProvenDate(
                    DateBounds.ofMs(dateMs + aheadMs), proven.date().anchors()));
        });
    }

    /** The leases of a stored snapshot have lost their part of the sites' pools. */
    static Tampering forgettingPools() {
        return forgettingClaimsOn(Resource::isPool);
    }

    static Tampering forgettingClaimsOn(Predicate<Resource> forgotten) {
        return new Tampering() {
            @Override
            public Snapshot restored(Snapshot snapshot) {
                Estate estate = new Estate(snapshot.charter());
                for (Snapshot.HeldLease lease : snapshot.leases()) {
                    for (int claim = 0; claim < lease.claims().size(); claim++) {
                        if (forgotten.test(estate.resource(lease.claims().resources()[claim]))) {
                            lease.claims().amounts()[claim] = 0;
                        }
                    }
                }
                return snapshot;
            }
        };
    }

    /** What they took of a site's shared pool is counted against a guarantee there. The site's own sum stays right. */
    static Tampering confusingPools() {
        return new Tampering() {
            @Override
            public Snapshot restored(Snapshot snapshot) {
                Estate estate = new Estate(snapshot.charter());
                for (Snapshot.HeldLease lease : snapshot.leases()) {
                    int[] resources = lease.claims().resources();
                    Arrays.setAll(resources, claim -> guaranteeInPlaceOf(resources[claim], estate));
                }
                return snapshot;
            }
        };
    }

    private static int guaranteeInPlaceOf(int resource, Estate estate) {
        Resource shared = estate.resource(resource);
        return IntStream.range(0, estate.resourceCount())
                .filter(index -> LoanRule.of(shared) == LoanRule.SHARED_POOL
                        && LoanRule.of(estate.resource(index)) == LoanRule.GUARANTEE
                        && estate.resource(index).from() == shared.from()
                        && estate.isOpen(index)
                        && !estate.isLifted(index))
                .findFirst()
                .orElse(resource);
    }

    /** Changes a counter in the very news that the leader made. */
    static Tampering inCounters(Function<Message.Gossip, long[]> counters, long factor) {
        return new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                long[] told = counters.apply(gossip);
                for (int line = 0; line < told.length; line++) {
                    told[line] *= factor;
                }
                return gossip;
            }
        };
    }

    static Tampering inRestoredLeases(UnaryOperator<List<Snapshot.HeldLease>> bug) {
        return new Tampering() {
            @Override
            public Snapshot restored(Snapshot snapshot) {
                List<Snapshot.HeldLease> leases = bug.apply(List.copyOf(snapshot.leases()));
                snapshot.leases().clear();
                snapshot.leases().addAll(leases);
                return snapshot;
            }
        };
    }

    static Tampering inStatus(UnaryOperator<Message.Status> bug) {
        return inGossip(bug, 0);
    }

    /** Each receipt is taken to cover the next 300 ms of gossip too, which may never come, and no receiver notices. */
    static Tampering confirmingAhead() {
        return inGossip(UnaryOperator.identity(), 300_000);
    }

    private static Tampering inGossip(UnaryOperator<Message.Status> status, long confirmedAhead) {
        return new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                return new Message.Gossip(
                        gossip.cell(),
                        gossip.epoch(),
                        gossip.stamp(),
                        gossip.charterVersion(),
                        gossip.charter(),
                        gossip.fencedCells(),
                        gossip.asOwner(),
                        gossip.asBorrower(),
                        gossip.prices(),
                        status.apply(gossip.status()),
                        null,
                        null,
                        null,
                        gossip.since() == null ? null : gossip.since() - confirmedAhead,
                        gossip.receipt() == null
                                ? null
                                : new Message.Sent(
                                        gossip.receipt().epoch(),
                                        gossip.receipt().stamp() + confirmedAhead),
                        gossip.ailing());
            }
        };
    }

    /** The second cell's first version gets the number that follows the founding one. */
    static Tampering reusingVersions() {
        return inEntries(entry -> {
            if (entry instanceof Entry.Amend amend && amend.charter().version() == 1_000_001) {
                ClusterConfig next = amend.charter();
                return new Entry.Amend(new ClusterConfig(
                        2,
                        next.topology(),
                        next.cells(),
                        next.resources(),
                        next.featureLevel(),
                        next.ownership(),
                        next.clusterId()));
            }
            return entry;
        });
    }

    /** The owner never says that a resource is over its lowered capacity. */
    static Tampering hidingWhatDrains() {
        return new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                if (gossip.asOwner().draining() != null) {
                    Arrays.fill(gossip.asOwner().draining(), Integer.MAX_VALUE);
                }
                return gossip;
            }
        };
    }

    /** Drops the tenants from every second amendment that is logged. */
    static Tampering forkingAmendments() {
        int[] seen = {0};
        return inEntries(entry -> {
            if (entry instanceof Entry.Amend amend && seen[0]++ % 2 == 1) {
                ClusterConfig config = amend.charter();
                Topology other = new Topology(
                        config.topology().sites(), config.topology().links());
                return new Entry.Amend(new ClusterConfig(
                        config.version(),
                        other,
                        config.cells(),
                        config.resources(),
                        config.featureLevel(),
                        config.ownership(),
                        config.clusterId()));
            }
            return entry;
        });
    }

    /** A restarted ledger has another topology under the same version. */
    static Tampering inRestoredTopology(UnaryOperator<Topology> bug) {
        return new Tampering() {
            @Override
            public Snapshot restored(Snapshot right) {
                Snapshot.TopologySection was = right.topology();
                return new Snapshot(
                        right.log(),
                        new Snapshot.TopologySection(
                                edited(was.charter(), bug),
                                was.cell(),
                                was.capacityInForce(),
                                was.fencedAtMs(),
                                was.fencedOnMs(),
                                was.custody(),
                                was.raises()),
                        right.queries(),
                        right.loans(),
                        right.clockMs(),
                        right.leases(),
                        right.replaced());
            }
        };
    }

    private static ClusterConfig edited(ClusterConfig config, UnaryOperator<Topology> edit) {
        return new ClusterConfig(
                config.version(),
                edit.apply(config.topology()),
                config.cells(),
                config.resources(),
                config.featureLevel(),
                config.ownership(),
                config.clusterId());
    }
}
