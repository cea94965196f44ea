package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.SpareTimes.LONG_AGO;
import static dev.tollgate.spare.sites.SpareTimes.OFFER_LIFE;
import static dev.tollgate.spare.sites.SpareTimes.ROUND;
import static java.util.Comparator.comparingDouble;

import dev.tollgate.model.TenantTree;
import dev.tollgate.spare.Spare;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Heartbeat;
import dev.tollgate.spare.sites.SpareMessage.Offer;
import dev.tollgate.spare.sites.SpareMessage.Offers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An agent's side of the protocol. Every agent of a site keeps all the claims and works out the same shares, but only one
 * answers. All that it knows is sent again within a second, so a restart loses nothing.
 */
public final class SiteSpare {
    private final String site;
    private final AgentDuty duty;
    private final SiteReservations reservations = new SiteReservations();
    private final SiteShares shares;
    private OptionalLong healthyMillicores = OptionalLong.empty();
    private TenantTree tenants = TenantTree.EMPTY;
    private boolean inTouch;
    private long nextHeartbeatAt = LONG_AGO;

    /** {@code mostShares} bounds its memory. A claim has one share of each resource that it needs here. */
    public SiteSpare(String agent, String site, int mostShares) {
        this.site = site;
        duty = new AgentDuty(agent);
        shares = new SiteShares(mostShares, this::setRoom);
    }

    /** The names of the site's other agents. */
    public void useSiblings(List<String> names) {
        duty.useSiblings(names);
    }

    /** Their weights count from the next tick. */
    public void useTenants(TenantTree latest) {
        tenants = latest;
    }

    /** From a probe that came to this agent itself. */
    public void hear(CellReservations report, long now) {
        duty.wake(now);
        if (reservations.hear(report, now)) {
            if (report.asOwner() != null) {
                duty.probedByOwner(now);
            }
            nextHeartbeatAt = now;
            review(now);
        }
    }

    public void hear(Heartbeat beat, long now) {
        duty.wake(now);
        duty.hear(beat, now);
        beat.reports().forEach(aged -> reservations.hear(aged.report(), now - aged.age()));
        review(now);
    }

    /** The reply to send back, or null if this agent does not serve or has nothing to say. */
    public @Nullable Offers hear(Claims claims, long now) {
        duty.wake(now);
        claims.ended().forEach(shares::drop);
        List<Offer> offers = new ArrayList<>();
        List<Claim> byRank = new ArrayList<>(claims.claims());
        byRank.sort(comparingDouble(Claim::rank));
        for (Claim claim : byRank) {
            Offer offer = shares.offer(claim, now);
            if (offer != null) {
                offers.add(offer);
            }
        }
        claims.watched().forEach(id -> offers.add(shares.lastOffer(id)));
        return offers.isEmpty() || !serves(now)
                ? null
                : new Offers(site, claims.sentAt(), Math.min(OFFER_LIFE, duty.servesUntil(now) - now), offers);
    }

    /**
     * Returns a heartbeat for each of the site's other agents, if one is due. None is sent before the first report, since
     * only a report shows that no agent is of a release that could not read it.
     *
     * @param healthy millicores, or empty while the agent cannot tell
     */
    public @Nullable Heartbeat tick(OptionalLong healthy, long now) {
        duty.wake(now);
        healthyMillicores = healthy;
        shares.dropHeardBefore(now - OFFER_LIFE);
        review(now);
        if (now < nextHeartbeatAt || reservations.isEmpty()) {
            return null;
        }
        nextHeartbeatAt = now + ROUND - SpareTimes.TICK / 2;
        return duty.heartbeat(canShare(), reservations.reports(now), now);
    }

    public boolean serves(long now) {
        return canShare() && duty.servesUntil(now) > now;
    }

    /** How many queries claim here. */
    public int claims() {
        return shares.claims();
    }

    /** Millicores or kbit/s granted above the floors, for each of the site's resources. */
    public Map<String, Double> inUse() {
        Map<String, Double> amounts = new TreeMap<>();
        reservations.capacities().keySet().forEach(resource -> amounts.put(resource, shares.inUse(resource)));
        return amounts;
    }

    private boolean canShare() {
        return healthyMillicores.isPresent() && reservations.hasOwner();
    }

    private void review(long now) {
        inTouch = duty.inTouch(now);
        shares.reviewRoom();
    }

    private void setRoom(String resource, Spare<String> spare) {
        long capacity = reservations.capacities().getOrDefault(resource, 0L);
        spare.setTenants(tenants);
        spare.setIdleGuarantees(resource.equals(site) ? reservations.idleGuarantees() : Map.of());
        spare.setRoom(
                resource.equals(site) ? Math.min(capacity, healthyMillicores.orElse(0)) : capacity,
                reservations.reserved(resource, inTouch));
    }
}
