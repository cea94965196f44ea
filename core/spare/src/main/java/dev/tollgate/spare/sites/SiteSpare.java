package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.SpareTimes.LONGEST_QUEUED;
import static dev.tollgate.spare.sites.SpareTimes.LONG_AGO;
import static dev.tollgate.spare.sites.SpareTimes.OFFER_LIFE;
import static dev.tollgate.spare.sites.SpareTimes.ROUND;

import dev.tollgate.model.SpareNote;
import dev.tollgate.model.TenantTree;
import dev.tollgate.spare.Spare;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Heartbeat;
import dev.tollgate.spare.sites.SpareMessage.Offer;
import dev.tollgate.spare.sites.SpareMessage.Offers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An agent's side of the protocol. Every agent of a site keeps all the claims and works out the same shares, but only one
 * answers. All that it knows is sent again within a second, so a restart loses nothing.
 */
public final class SiteSpare {
    private static final long DOUBT_STEP = 100_000;
    private static final int DOUBT_STEPS = (int) (SpareTimes.LONGEST_DOUBT / DOUBT_STEP);

    private final String site;
    private final AgentDuty duty;
    private final SiteReservations reservations = new SiteReservations();
    private final SiteShares shares;
    /** By resource, as of the last review: what has been held for each number of {@link #DOUBT_STEP}s. */
    private final Map<String, long[]> heldAges = new HashMap<>();

    private OptionalLong healthyMillicores = OptionalLong.empty();
    private TenantTree tenants = TenantTree.EMPTY;
    private Consumer<SpareNote> notes = note -> {};
    private boolean inTouch;
    private long reviewedAt = LONG_AGO;
    private long nextHeartbeatAt = LONG_AGO;

    /** {@code mostShares} bounds its memory. A claim has one share of each resource that it needs here. */
    public SiteSpare(String agent, String site, int mostShares) {
        this.site = site;
        duty = new AgentDuty(agent);
        shares = new SiteShares(mostShares, new Rooms());
    }

    /** The names of the site's other agents. */
    public void useSiblings(List<String> names) {
        duty.useSiblings(names);
    }

    /** Sets who hears what this agent grants while it serves. */
    public void useNotes(Consumer<SpareNote> receiver) {
        notes = receiver;
    }

    /** Tells at once of all that it has granted, as before the node stops. */
    public void tellAll(long now) {
        shares.tellAll(now);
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
        return hear(claims, now, now);
    }

    /** Claims that have waited too long are left out, so that an agent that falls behind answers some in time, not all too late. */
    public @Nullable Offers hear(Claims claims, long arrivedAt, long now) {
        duty.wake(now);
        claims.ended().forEach(id -> shares.drop(id, now));
        boolean serves = serves(now);
        List<Offer> offers = new ArrayList<>();
        List<Claim> byRank =
                new ArrayList<>((now - arrivedAt > LONGEST_QUEUED ? claims.ofRunningRigidWork() : claims).claims());
        byRank.sort((one, other) -> Double.compare(one.rank(), other.rank()));
        for (Claim claim : byRank) {
            Offer offer = shares.offer(claim, serves ? claim.needs().getOrDefault(site, 0L) : 0, now);
            if (offer != null) {
                offers.add(offer);
            }
        }
        claims.watched().forEach(id -> offers.add(shares.lastOffer(id)));
        return offers.isEmpty() || !serves
                ? null
                : new Offers(site, claims.sentAt(), Math.min(OFFER_LIFE, servesUntil(now) - now), offers);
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
        shares.tick();
        review(now);
        if (now < nextHeartbeatAt || reservations.isEmpty()) {
            return null;
        }
        nextHeartbeatAt = now + ROUND - SpareTimes.TICK / 2;
        return duty.heartbeat(canShareUntil() > now, reservations.reports(now), now);
    }

    public boolean serves(long now) {
        return servesUntil(now) > now;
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

    private long servesUntil(long now) {
        return Math.min(canShareUntil(), duty.servesUntil(now));
    }

    private long canShareUntil() {
        return healthyMillicores.isPresent() ? reservations.trustedUntil() : LONG_AGO;
    }

    private void review(long now) {
        inTouch = duty.inTouch(now);
        reviewedAt = now;
        heldAges.clear();
        shares.reviewRoom();
    }

    /**
     * Rigid work that may not fit is not stopped at once. Its offers end as early as if it had been stopped when the doubt
     * began, so the bound on taking spare back holds even if the site never hears more.
     */
    private final class Rooms implements SiteShares.Site {
        @Override
        public void review(String resource, Spare<String> spare) {
            spare.setTenants(tenants);
            spare.setIdleGuarantees(resource.equals(site) ? reservations.idleGuarantees() : Map.of());
            spare.setRoom(capacity(resource), reservations.reserved(resource, inTouch));
            spare.rigid()
                    .keepWithin(() ->
                            capacity(resource) - Math.max(reservations.made(resource), held(resource)[DOUBT_STEPS]));
        }

        @Override
        public long doubt(String resource, long granted, long now) {
            long[] held = held(resource);
            int steps = 0;
            while (steps < DOUBT_STEPS && granted > capacity(resource) - held[steps]) {
                steps++;
            }
            return now - reviewedAt + steps * DOUBT_STEP;
        }

        @Override
        public void granted(String id, String tenant, long millicoreS) {
            notes.accept(SpareNote.granted(id, tenant, site, millicoreS));
        }

        private long[] held(String resource) {
            return heldAges.computeIfAbsent(resource, absent -> {
                long[] held = new long[DOUBT_STEPS + 1];
                Arrays.setAll(
                        held, steps -> reservations.heldSince(resource, reviewedAt - steps * DOUBT_STEP, inTouch));
                return held;
            });
        }

        private long capacity(String resource) {
            long capacity = reservations.capacities().getOrDefault(resource, 0L);
            return resource.equals(site) ? Math.min(capacity, healthyMillicores.orElse(0)) : capacity;
        }
    }
}
