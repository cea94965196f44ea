package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For how long the loans to and from one cell are safe from lapsing. A stored format, and never changed in place.
 *
 * @param granted by borrower
 * @param lapsesHeard by owner, how many of its write-offs this cell has logged
 * @param shares by borrowed quota or budget
 * @param held by owner
 * @param kept by fenced owner, whether its loan is past lapsing
 * @param heirs by closed resource of such an owner, the cell whose terms have taken the place of the owner's
 * @param cosigners by closed resource, the later owners on whose terms it rests as well
 * @param signers by closed resource, the cell to which it was signed over. That goes before its heir, and keeps its standing share.
 */
public record Terms(
        Map<Integer, Granted> granted,
        Map<Integer, Long> lapsesHeard,
        Map<Integer, Share> shares,
        Map<Integer, Held> held,
        Map<Integer, Boolean> kept,
        Map<Integer, Integer> heirs,
        Map<Integer, List<Integer>> cosigners,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Signer> signers) {
    /** Outlasts any election or restart of the owner, and still gives the room back within two minutes. */
    public static final long TERM_MS = 90_000;

    static final Terms NONE = new Terms(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

    /** The owner's clock may run this much faster than the borrower's. */
    private static final double CLOCK_RATE_ERROR = 0.01;

    /** For the ticks that count time from before a request, and for a few jumps of a leader's clock. */
    public static final long MARGIN_MS = 5 * Ledger.MAX_TICK_MS;

    /**
     * The owner's record of one borrower.
     *
     * @param atMs the owner's lease time when it logged the request
     * @param lapses how many write-offs it has logged
     * @param lapsedToMs the {@link #surelyPassedMs} of the last one
     */
    public record Granted(TermRequest request, long atMs, long lapses, long lapsedToMs) {
        /** Whether the borrower has yet to say that it has logged the last write-off. */
        public boolean lapsed() {
            return lapses != request.lapses();
        }

        /** No promise that rests on a term or pin up to this time of the borrower's clock can still be running. */
        long surelyPassedMs(long clockMs) {
            return request.clockMs() + (long) ((clockMs - atMs) / (1 + CLOCK_RATE_ERROR)) - MARGIN_MS;
        }

        /** Lease time until the term runs out, or 0. */
        public long remainingMs(long clockMs) {
            return untilPassedMs(request.clockMs() + TERM_MS, clockMs);
        }

        /** Lease time until that time of the borrower's clock has surely passed, or 0. */
        public long untilPassedMs(long borrowersMs, long clockMs) {
            return (long) (Math.max(0, borrowersMs - surelyPassedMs(clockMs)) * (1 + CLOCK_RATE_ERROR));
        }

        /** By resource, what must stay out once the term has run out. */
        public IntToLongFunction pinned(Estate estate, long clockMs) {
            return withImpliedShares(pinnedPast(surelyPassedMs(clockMs)), estate);
        }

        /** The most that the borrower can hold of a closed resource since the last write-off, or null if that says nothing of it. */
        public @Nullable Long leftAfterLapse(int resource) {
            return lapsed() && request.passedOn().contains(resource)
                    ? pinnedPast(lapsedToMs).getOrDefault(resource, 0L)
                    : null;
        }

        /** Whether an heir's terms, and not this one, decide when the borrower's use of the closed resource ends. */
        public boolean isSignedOver(int resource) {
            return request.signedOver().containsKey(resource);
        }

        /** By quota, what never lapses. */
        public IntToLongFunction standing(Estate estate) {
            return withImpliedShares(pinnedPast(TermRequest.FOR_EVER - 1), estate);
        }

        /** How much of one resource is pinned past that time of the borrower's clock. */
        long pinnedPast(long passedMs, int resource, Estate estate) {
            long pinned = impliedShare(resource, estate);
            for (TermRequest.Pin pin : request.pins()) {
                pinned += pin.resource() == resource && pin.untilMs() > passedMs ? pin.amount() : 0;
            }
            return pinned;
        }

        private IntToLongFunction withImpliedShares(Map<Integer, Long> listed, Estate estate) {
            return resource -> listed.getOrDefault(resource, 0L) + impliedShare(resource, estate);
        }

        /** The owner lists what a later topology takes off a share, so its present one gives the rest. */
        public long impliedShare(int index, Estate estate) {
            if (!request.impliesShares()) {
                return 0;
            }
            Resource resource = estate.resource(index);
            return LoanRule.of(resource).standingShare(resource, estate);
        }

        /** Whether the loan of that resource lapses with the term. A budget's does once the term's period is over everywhere. */
        public boolean lapses(Resource resource, long dateMs) {
            BillingPeriod period = BillingPeriod.of(resource.name());
            return period == null
                    || (request.dateMs() != null && !request.covers(period, dateMs - Spending.CLOCK_ERROR_MS));
        }

        private Map<Integer, Long> pinnedPast(long passedMs) {
            Map<Integer, Long> pinned = new HashMap<>();
            for (TermRequest.Pin pin : request.pins()) {
                if (pin.untilMs() > passedMs) {
                    pinned.merge(pin.resource(), pin.amount(), Long::sum);
                }
            }
            return pinned;
        }

        /** Whether the term and all pins have run out, which leaves only standing shares. */
        public boolean over(long clockMs) {
            return remainingMs(clockMs) == 0
                    && pinnedPast(surelyPassedMs(clockMs)).equals(pinnedPast(TermRequest.FOR_EVER - 1));
        }
    }

    /**
     * The part of a borrowed quota that never lapses, so that the tenant keeps it through the owner's loss.
     *
     * @param open how much leases may rest on it. A lowered quota closes it until the owner has agreed to the new share.
     * @param claimed what the owner must keep out, which is more while leases rest on an earlier share
     */
    public record Share(long open, long claimed) {
        static final Share NONE = new Share(0, 0);
    }

    /**
     * The borrower's record of its latest term, from which its next leader can tell how much is left.
     *
     * @param askedAfter what agents' clocks had shown before the request was sent
     */
    public record Held(TermRequest request, List<ClockReading> askedAfter) {}

    /**
     * The cell to which a loan was signed over.
     *
     * @param longestS the most that is promised without the lender's pin, and so for how long the lender waits after a fence
     */
    public record Signer(int cell, long longestS) {}

    public Terms {
        held = requireNonNullElse(held, Map.of());
        kept = requireNonNullElse(kept, Map.of());
        heirs = requireNonNullElse(heirs, Map.of());
        cosigners = requireNonNullElse(cosigners, Map.of());
        signers = requireNonNullElse(signers, Map.of());
    }

    public @Nullable Granted grantedTo(int borrower) {
        return granted.get(borrower);
    }

    public boolean lapsed(int borrower) {
        Granted term = grantedTo(borrower);
        return term != null && term.lapsed();
    }

    public long lapsesHeardFrom(int owner) {
        return lapsesHeard.getOrDefault(owner, 0L);
    }

    public Share share(int resource) {
        return shares.getOrDefault(resource, Share.NONE);
    }

    /** Whether this cell may spend all that it has borrowed of the budget on that date, and not just its standing share. */
    public boolean coversSpending(Resource budget, long dateMs) {
        Held term = held.get(budget.owner());
        return term != null && term.request.covers(requireNonNull(BillingPeriod.of(budget.name())), dateMs);
    }

    /** The cell on whose terms this cell's use of the resource rests. If it is this cell, none is needed. */
    public int termOwnerOf(int resource, Estate estate) {
        return requireNonNullElse(
                lendersStandIn(resource), estate.resource(resource).owner());
    }

    private @Nullable Integer lendersStandIn(int resource) {
        Signer signer = signers.get(resource);
        return signer == null ? heirs.get(resource) : Integer.valueOf(signer.cell);
    }

    /** All whose terms that use needs: the cell above, and the cosigners. */
    public List<Integer> termOwnersOf(int resource, Estate estate) {
        int first = termOwnerOf(resource, estate);
        return cosigners.containsKey(resource)
                ? Stream.concat(Stream.of(first), cosignersOf(resource).stream())
                        .distinct()
                        .toList()
                : List.of(first);
    }

    /** The other cells whose terms that use needs beside the present owner's. There are none until that one has cosigned. */
    public List<Integer> formerTermOwnersOf(int resource, Estate estate, int cell) {
        int present = estate.presentOwnerOf(resource);
        List<Integer> all = termOwnersOf(resource, estate);
        return (present == cell || all.contains(present))
                        && LoanRule.of(estate.resource(resource)).lapsesWithTheTerm()
                ? all.stream()
                        .filter(owner -> owner != present && owner != cell)
                        .toList()
                : List.of();
    }

    /** Whether the lease is longer than any that the resource's lender was told of when the loan was signed over. */
    public boolean needsItsLendersPin(Snapshot.HeldLease lease, int resource, Estate estate) {
        Signer signer = signers.get(resource);
        return signer != null
                && lease.lengthMs() > 1000 * signer.longestS
                && !kept.containsKey(estate.resource(resource).owner());
    }

    /** Without those whose write-off nobody can hear of. */
    public List<Integer> cosignersOf(int resource) {
        return cosigners.getOrDefault(resource, List.of()).stream()
                .filter(heir -> !kept.containsKey(heir))
                .toList();
    }

    /** The closed resources that rest on the terms of that cell, though it never lent them. */
    public Stream<Integer> inheritedBy(int heir) {
        return Stream.concat(
                        Stream.concat(heirs.keySet().stream(), signers.keySet().stream())
                                .filter(resource -> Objects.equals(lendersStandIn(resource), heir)),
                        cosigners.keySet().stream()
                                .filter(resource -> cosignersOf(resource).contains(heir)))
                .distinct()
                .sorted();
    }

    /** Whether the resource has moved, and nobody can hear of a write-off by the cell on whose terms it rests. */
    public boolean mayPassOn(int resource, Estate estate) {
        return !estate.isOpen(resource) && kept.containsKey(termOwnerOf(resource, estate));
    }

    /** Whether the lease may hold the resource with no term. A loan that is passed on has no standing share. */
    public boolean isOnShare(Snapshot.HeldLease lease, int resource, Estate estate) {
        return lease.restsOnShareOf(resource)
                && estate.resource(resource).isTenantQuota()
                && !heirs.containsKey(resource);
    }

    Terms granting(int borrower, Granted term) {
        return new Terms(
                with(granted, Map.of(borrower, term)), lapsesHeard, shares, held, kept, heirs, cosigners, signers);
    }

    Terms hearing(int owner, long lapses) {
        return new Terms(
                granted, with(lapsesHeard, Map.of(owner, lapses)), shares, held, kept, heirs, cosigners, signers);
    }

    Terms sharing(Map<Integer, Share> changed) {
        return new Terms(granted, lapsesHeard, with(shares, changed), held, kept, heirs, cosigners, signers);
    }

    Terms holding(int owner, Held term) {
        return new Terms(
                granted, lapsesHeard, shares, with(held, Map.of(owner, term)), kept, heirs, cosigners, signers);
    }

    Terms keeping(int owner) {
        return new Terms(
                granted, lapsesHeard, shares, held, with(kept, Map.of(owner, true)), heirs, cosigners, signers);
    }

    Terms passingOn(int resource, int heir) {
        Map<Integer, Signer> others = new TreeMap<>(signers);
        others.computeIfPresent(resource, (same, signer) -> new Signer(heir, signer.longestS));
        return new Terms(
                granted, lapsesHeard, shares, held, kept, with(heirs, Map.of(resource, heir)), cosigners, others);
    }

    Terms shortening(Map<Integer, Long> longestS) {
        Map<Integer, Signer> shorter = new TreeMap<>(signers);
        shorter.replaceAll((closed, signer) ->
                new Signer(signer.cell, Math.min(signer.longestS, longestS.getOrDefault(closed, signer.longestS))));
        return new Terms(granted, lapsesHeard, shares, held, kept, heirs, cosigners, shorter);
    }

    Terms signingOver(Map<Integer, Signer> owners) {
        Map<Integer, List<Integer>> others = new TreeMap<>(cosigners);
        others.keySet().removeAll(owners.keySet());
        return new Terms(granted, lapsesHeard, shares, held, kept, heirs, others, with(signers, owners));
    }

    Terms cosigning(List<Integer> resources, int heir) {
        Map<Integer, List<Integer>> more = new HashMap<>();
        for (int resource : resources) {
            more.put(
                    resource,
                    Stream.concat(cosignersOf(resource).stream(), Stream.of(heir))
                            .toList());
        }
        return new Terms(granted, lapsesHeard, shares, held, kept, heirs, with(cosigners, more), signers);
    }

    private static <V> Map<Integer, V> with(Map<Integer, V> map, Map<Integer, V> changes) {
        Map<Integer, V> changed = new TreeMap<>(map);
        changed.putAll(changes);
        return changed;
    }
}
