package dev.tollgate.replica.store;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sites that are retired or another cell's, whose nodes a starting cell does not wait for. They have a file of their
 * own, since a start applies nothing before that wait. An old folder knows no newer site, and so waits for it.
 */
public final class OtherSites {
    private record Stored(Set<String> names) {}

    private final DataFolder data;
    private volatile Set<String> names;
    private @Nullable Estate followed;

    public OtherSites(DataFolder data, Estate founding) throws IOException {
        this.data = data;
        try {
            names = CheckedFile.read(data.otherSitesFile(), Stored.class).names;
        } catch (NoSuchFileException | DamagedFileException untilTheLogGivesThem) {
            names = in(founding);
        }
    }

    public Set<String> names() {
        return names;
    }

    /** It writes only when they change. One thread makes all the calls. */
    @SuppressWarnings("ReferenceEquality") // An estate is replaced whenever it changes.
    public void follow(Estate estate) throws IOException {
        if (estate == followed) {
            return;
        }
        Set<String> now = in(estate);
        if (!now.equals(names)) {
            Folders.replace(data.otherSitesFile(), draft -> CheckedFile.write(draft, new Stored(now)));
            names = now;
        }
        followed = estate;
    }

    private Set<String> in(Estate estate) {
        int cell = estate.cellIndex(data.identity().cell());
        return IntStream.range(0, estate.siteCount())
                .filter(site ->
                        estate.cellOfSite(site) != cell || estate.site(site).state() == Site.State.RETIRED)
                .mapToObj(site -> estate.site(site).name())
                .collect(Collectors.toUnmodifiableSet());
    }
}
