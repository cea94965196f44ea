package dev.tollgate.replica.store;

import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sites whose nodes a starting cell need not wait for. They have a file of their own, since a start applies nothing
 * before that wait. An old folder knows no newer site, and so waits for it.
 */
public final class OtherSites {
    /**
     * Two ways to count the cell's sites.
     *
     * @param notOwn retired, or another cell's
     * @param notOwnOrInherited those, and the sites that came from a fenced cell, which may have been lost with it
     */
    public record Names(Set<String> notOwn, Set<String> notOwnOrInherited) {}

    /** @param version of the topology, so that replaying the log does not take the file back */
    private record Stored(long version, Names names) {}

    private final DataFolder data;
    private volatile @Nullable Stored stored;
    private @Nullable Estate followed;
    private long fencedCells;

    public OtherSites(DataFolder data, Estate founding) throws IOException {
        this.data = data;
        try {
            stored = CheckedFile.read(data.otherSitesFile(), Stored.class);
        } catch (NoSuchFileException notYetWritten) {
            stored = founding.hasLevel(FeatureLevel.TWO) ? in(founding, cell -> false) : null;
        } catch (DamagedFileException untilTheLogGivesThem) {
            stored = in(founding, cell -> false);
        }
    }

    /** Empty below feature level 2, where nodes may be of a release that stores nothing of what it has seen. */
    public Optional<Names> names() {
        return Optional.ofNullable(stored).map(Stored::names);
    }

    /** It writes only when the topology or the fences change. One thread makes all the calls. */
    @SuppressWarnings("ReferenceEquality") // An estate is replaced whenever it changes.
    public void follow(Estate estate, IntPredicate fenced) throws IOException {
        long fencedNow = IntStream.range(0, estate.cellCount()).filter(fenced).count();
        if (!estate.hasLevel(FeatureLevel.TWO) || (estate == followed && fencedNow == fencedCells)) {
            return;
        }
        Stored before = stored;
        Stored now = in(estate, fenced);
        if (before == null || (now.version >= before.version && !now.equals(before))) {
            Folders.replace(data.otherSitesFile(), draft -> CheckedFile.write(draft, now));
            stored = now;
        }
        followed = estate;
        fencedCells = fencedNow;
    }

    private Stored in(Estate estate, IntPredicate fenced) {
        int cell = estate.cellIndex(data.identity().cell());
        Set<String> bequeathed = estate.moves().stream()
                .filter(move -> fenced.test(move.formerOwner()))
                .map(move -> estate.resource(estate.successor(move.to())).name())
                .collect(Collectors.toSet());
        IntPredicate notOwn =
                site -> estate.cellOfSite(site) != cell || estate.site(site).state() == Site.State.RETIRED;
        IntPredicate inherited = site ->
                bequeathed.contains(estate.resource(estate.compute(site)).name());
        return new Stored(
                estate.charter().version(), new Names(sites(estate, notOwn), sites(estate, notOwn.or(inherited))));
    }

    private static Set<String> sites(Estate estate, IntPredicate wanted) {
        return IntStream.range(0, estate.siteCount())
                .filter(wanted)
                .mapToObj(site -> estate.site(site).name())
                .collect(Collectors.toUnmodifiableSet());
    }
}
