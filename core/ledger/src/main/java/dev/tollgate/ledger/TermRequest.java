package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tollgate.model.BillingPeriod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A borrower's request that an owner leave its loans alone for another {@link Terms#TERM_MS}. It says all that must stay
 * out for longer, so it replaces every earlier request. A stored format.
 *
 * @param leader the epoch of the leader that asks. With {@code stamp}, it orders the requests.
 * @param lapses how many of the owner's write-offs the borrower has logged
 * @param version of the topology from which the standing shares among the pins follow
 * @param clockMs the borrower's lease time
 * @param dateMs the borrower's. In later periods it spends only its standing share of a budget. Null below level 2.
 * @param passedOn closed resources that the owner has inherited. The borrower's use of them ends with this term too, but for the pins.
 * @param signedOver closed resources that the owner has lent, and whose loans do not lapse, since an heir's terms decide when
 *     their use ends. Each has the most seconds that are promised on it without a pin. It is of feature level 4.
 * @param impliesShares whether it also pins for ever, without listing them, the standing shares of all the owner's resources
 */
public record TermRequest(
        long leader,
        long stamp,
        long lapses,
        long version,
        long clockMs,
        List<Pin> pins,
        @Nullable Long dateMs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> passedOn,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> signedOver,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean impliesShares) {
    /** The end of a quota's standing share. */
    public static final long FOR_EVER = Long.MAX_VALUE;

    /** Stands in for a request that never came. Any real one follows it, and its write-off ends every lease. */
    static final TermRequest ASSUMED = new TermRequest(-1, 0, 0, 0, 1L << 60, List.of(), null);

    /** So much of a resource stays out until that time of the borrower's lease clock. */
    public record Pin(int resource, long amount, long untilMs) {}

    public TermRequest {
        passedOn = requireNonNullElse(passedOn, List.of());
        signedOver = requireNonNullElse(signedOver, Map.of());
    }

    public TermRequest(
            long leader, long stamp, long lapses, long version, long clockMs, List<Pin> pins, @Nullable Long dateMs) {
        this(leader, stamp, lapses, version, clockMs, pins, dateMs, List.of(), Map.of(), false);
    }

    public TermRequest(
            long leader,
            long stamp,
            long lapses,
            long version,
            long clockMs,
            List<Pin> pins,
            @Nullable Long dateMs,
            List<Integer> passedOn,
            Map<Integer, Long> signedOver) {
        this(leader, stamp, lapses, version, clockMs, pins, dateMs, passedOn, signedOver, false);
    }

    TermRequest withPins(List<Pin> others) {
        return new TermRequest(
                leader, stamp, lapses, version, clockMs, others, dateMs, passedOn, signedOver, impliesShares);
    }

    /** Enough to name it, to count its term, and to tell what ends with that. */
    public TermRequest withoutPins() {
        return new TermRequest(leader, stamp, lapses, version, clockMs, List.of(), dateMs, passedOn, Map.of());
    }

    public boolean follows(TermRequest other) {
        return leader > other.leader || (leader == other.leader && stamp > other.stamp);
    }

    /** Whether its borrower may spend all of a loan of such a budget on that date. */
    public boolean covers(BillingPeriod period, long thenMs) {
        return dateMs != null && period.at(thenMs) <= period.at(dateMs);
    }
}
