package dev.tollgate.replay;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts a replay's losses into force, and elects new leaders for the cells that they hit. */
final class Outages {
    /** About what a real election takes. */
    private static final long ELECTION = 1500 * Scheduler.MILLISECOND;

    private final World world;
    private final Estate estate;
    private final ReplayOptions options;
    private final List<Loss> inForce = new ArrayList<>();
    /** By site, how often it has crashed. */
    private final int[] crashes;

    Outages(World world, ReplayOptions options) {
        this.world = world;
        this.options = options;
        estate = world.network().estate();
        crashes = new int[estate.siteCount()];
        options.losses().forEach(loss -> loss.sites(estate));
    }

    /** Whether a message can be lost. */
    boolean any() {
        return !options.losses().isEmpty();
    }

    int crashesOf(int site) {
        return crashes[site];
    }

    /** Whether a site that those amounts are at has crashed, or a link has lost an end or is cut. */
    boolean takeAnyOf(Placement.Reserved needs) {
        return !inForce.isEmpty()
                && Stream.concat(needs.millicores().keySet().stream(), needs.kbps().keySet().stream())
                        .map(name -> estate.resource(estate.resourceIndex(name)))
                        .anyMatch(resource -> inForce.stream().anyMatch(loss -> takes(loss, resource)));
    }

    private boolean takes(Loss loss, Resource resource) {
        int[] lost = loss.sites(estate);
        boolean from = Arrays.stream(lost).anyMatch(site -> site == resource.from());
        boolean to = resource.kind() == Resource.Kind.LINK
                ? Arrays.stream(lost).anyMatch(site -> site == resource.to())
                : from;
        return loss.crashes() ? from || to : from != to;
    }

    void begin(Loss loss) {
        inForce.add(loss);
        apply();
    }

    void end(Loss loss) {
        inForce.remove(loss);
        apply();
    }

    private void apply() {
        boolean[] down = new boolean[estate.siteCount()];
        world.network().heal();
        for (Loss loss : inForce) {
            if (loss.crashes()) {
                Arrays.stream(loss.sites(estate)).forEach(site -> down[site] = true);
            } else {
                world.network().isolate(loss.sites(estate));
            }
        }
        if (options.immortalCells()) {
            world.groups().forEach(group -> evacuate(group, down));
        }
        for (int site = 0; site < down.length; site++) {
            crashes[site] += down[site] && !world.network().isDown(site) ? 1 : 0;
            world.setSiteDown(site, down[site]);
        }
        world.scheduler().after(ELECTION, () -> world.groups().forEach(Outages::electIfNeeded));
    }

    /** Each replica stands at the living site that is nearest to its own. */
    private void evacuate(ReplicaGroup group, boolean[] down) {
        RoundTrips trips = new RoundTrips(estate.topology());
        for (int replica = 0; replica < group.replicaCount(); replica++) {
            int own = estate.siteIndex(
                    estate.cells().get(group.cell()).replicaSites().get(replica));
            group.moveReplica(
                    replica,
                    IntStream.range(0, down.length)
                            .filter(site -> !down[site])
                            .boxed()
                            .min(Comparator.comparingDouble(site -> site == own ? -1 : trips.millis(own, site)))
                            .orElse(own));
        }
    }

    private static void electIfNeeded(ReplicaGroup group) {
        if (!group.leader().isWorking()) {
            IntStream.range(0, group.replicaCount())
                    .filter(group::hasMajority)
                    .findFirst()
                    .ifPresent(replica -> {
                        group.leader().resign();
                        group.elect(replica, 0);
                    });
        }
    }
}
