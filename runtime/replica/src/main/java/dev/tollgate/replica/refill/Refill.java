package dev.tollgate.replica.refill;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.jspecify.annotations.Nullable;

/** Gets a checkpoint from whichever other replica it can finish from soonest. One thread uses it. */
public final class Refill {
    /** A source that holds most of what is copied gets this many attempts before another takes its place. */
    private static final int ATTEMPTS_BEFORE_STARTING_OVER = 10;

    private final DataFolder data;
    private final Checkpoints checkpoints;
    private final Supplier<List<String>> others;
    private final Function<String, ManagedChannel> dial;
    private final Download download;
    private final RefillProgress progress = new RefillProgress();
    private int waits;

    private record Offer(RefillSource source, Manifest manifest, long heldBytes) {}

    public Refill(
            DataFolder data,
            Checkpoints checkpoints,
            Supplier<List<String>> others,
            Function<String, ManagedChannel> dial) {
        this.data = data;
        this.checkpoints = checkpoints;
        this.others = others;
        this.dial = dial;
        download = new Download(data.incoming());
    }

    /**
     * One attempt at a checkpoint that reaches {@code index}. It may take hours.
     *
     * @param leader the first choice among equals: it is sure to have one, and receives little else
     * @return null if the other replicas failed it. The next attempt goes on from where this one ended.
     * @throws IOException if this replica's own disk fails
     */
    public @Nullable Checkpoint attempt(long index, @Nullable String leader) throws IOException, InterruptedException {
        return attemptAmong(others.get(), index, leader);
    }

    /** Likewise, where no other replica's will do. */
    public @Nullable Checkpoint attemptFrom(String source, long index) throws IOException, InterruptedException {
        return attemptAmong(List.of(source), index, source);
    }

    private @Nullable Checkpoint attemptAmong(List<String> names, long index, @Nullable String leader)
            throws IOException, InterruptedException {
        String group = data.identity().group().toString();
        List<RefillSource> sources = names.stream()
                .map(name -> new RefillSource(name, dial.apply(name), group))
                .toList();
        try {
            Offer offer = choose(sources, index, leader);
            Manifest manifest = offer.manifest;
            download.aimAt(manifest, intactOwn(), data.history());
            long totalBytes = manifest.files().values().stream()
                    .mapToLong(Checksum::bytes)
                    .sum();
            progress.began(offer.source.name(), download.bytesHeld(manifest), totalBytes);
            Checkpoint whole = download.finish(offer.source, progress::copied);
            progress.finished();
            return whole;
        } catch (RefillSource.FailedException fault) {
            progress.stalled(String.valueOf(fault.getMessage()));
            return null;
        } finally {
            sources.forEach(RefillSource::close);
        }
    }

    private @Nullable Checkpoint intactOwn() {
        try {
            return checkpoints.latest();
        } catch (IOException damaged) {
            return null;
        }
    }

    private Offer choose(List<RefillSource> sources, long index, @Nullable String leader)
            throws IOException, InterruptedException {
        List<Offer> offers = new ArrayList<>();
        List<String> faults = new ArrayList<>();
        boolean someoneIsSilent = false;
        for (RefillSource source : sources) {
            try {
                Listing listing = source.listing();
                if (listing.position().index() < index) {
                    faults.add(source.name() + "'s checkpoint is too old");
                } else if (download.isKnownDamaged(listing.manifest())) {
                    faults.add(source.name() + "'s checkpoint is damaged");
                } else {
                    offers.add(new Offer(source, listing.manifest(), download.bytesHeld(listing.manifest())));
                }
            } catch (RefillSource.FailedException fault) {
                faults.add(fault.getMessage());
                someoneIsSilent = true;
            }
        }
        Offer best = offers.stream()
                .max(Comparator.comparingLong(Offer::heldBytes)
                        .thenComparing(offer -> offer.source.name().equals(leader)))
                .orElse(null);
        if (best == null) {
            download.forgetDamage();
        }
        if (best == null
                || (someoneIsSilent
                        && best.heldBytes < download.bytesHeld() / 2
                        && waits++ < ATTEMPTS_BEFORE_STARTING_OVER)) {
            throw new RefillSource.FailedException(String.join("; ", faults));
        }
        waits = 0;
        return best;
    }

    /** Takes no checkpoint with the same list of tables or segments again, while any other is on offer. */
    public void refuse(Checkpoint copied, String why) throws IOException {
        download.distrust(copied.manifest());
        progress.stalled(why);
    }

    /** Frees the disk of all that was copied and not moved away. */
    public void discard() throws IOException {
        download.delete();
    }

    /** Any thread may ask. */
    public String progress() {
        return progress.toString();
    }
}
