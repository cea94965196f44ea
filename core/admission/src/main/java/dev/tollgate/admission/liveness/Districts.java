package dev.tollgate.admission.liveness;

import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a {@link Hub} for each cell whose sites lie close together, and the sites and links that it serves. Leaders choose
 * alike while they hear alike. If they do not, they only share less. Distances are as the echoes have shown them.
 */
final class Districts {
    /** A hub's trails pass several links in turn, so most of its cell's must be this short, one way. */
    private static final long USUAL_LINK = 5 * Timeline.MILLISECOND;

    private static final long LONGEST_LINK = 12 * Timeline.MILLISECOND;

    /** One agent would have too much to do for more. */
    private static final int MOST_SITES = 32;

    private final IntFunction<Watch> sites;

    Districts(IntFunction<Watch> sites) {
        this.sites = sites;
    }

    /** Sets {@link Watch#hub} of them all, and returns whether any has one. */
    boolean redraw(List<Watch> watches, Estate estate, long now) {
        watches.forEach(watch -> watch.hub = null);
        boolean any = false;
        for (int cell = 0; estate.cellCount() > 1 && cell < estate.cellCount(); cell++) {
            Watch hub = hubOf(cell, estate, now);
            any |= hub != null && draw(hub, estate);
        }
        return any;
    }

    /** Sites with replicas tend to have the larger machines, and the last of them is the least likely to lead. */
    private @Nullable Watch hubOf(int cell, Estate estate, long now) {
        List<String> candidates = estate.charter().cells().get(cell).replicaSites();
        for (int place = candidates.size() - 1; place >= 0; place--) {
            int site = estate.siteIndex(candidates.get(place));
            if (site != Estate.NONE
                    && estate.cellOfSite(site) == cell
                    && estate.site(site).state() != Site.State.RETIRED
                    && sites.apply(site).mayGoByHub(now)) {
                return sites.apply(site);
            }
        }
        return null;
    }

    private boolean draw(Watch hub, Estate estate) {
        List<Watch> members = new ArrayList<>(List.of(hub));
        int siteCount = 1;
        int shortLinks = 0;
        int longLinks = 0;
        hub.hub = hub;
        for (int place = 0; place < members.size(); place++) {
            for (Watch link : members.get(place).links) {
                if (link.fastestEcho == Timeline.NEVER || sites.apply(link.to).fastestEcho == Timeline.NEVER) {
                    continue;
                }
                Watch end = sites.apply(link.to);
                long over = link.timeOver(members.get(place), end);
                boolean isWithin = estate.cellOfSite(link.to) == estate.cellOfSite(hub.from);
                shortLinks += isWithin && over <= USUAL_LINK ? 1 : 0;
                longLinks += isWithin && over > USUAL_LINK ? 1 : 0;
                if (over <= LONGEST_LINK) {
                    link.hub = hub;
                    members.add(link);
                    if (isWithin && end.hub == null) {
                        end.hub = hub;
                        members.add(end);
                        siteCount++;
                    }
                }
            }
        }
        if (shortLinks <= longLinks || siteCount > MOST_SITES) {
            members.forEach(member -> member.hub = null);
        }
        return hub.hub != null;
    }
}
