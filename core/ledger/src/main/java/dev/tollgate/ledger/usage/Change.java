package dev.tollgate.ledger.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Chronology;
import org.jspecify.annotations.Nullable;

/**
 * What an event adds to some of its query's accounts. {@link Kind} says what the last four fields mean. A figure that is
 * not given is NaN.
 *
 * @param inTotal whether it counts for the accounts that have no place: the tenant's, and its labels'
 */
public record Change(
        Kind kind,
        boolean inTotal,
        @Nullable String site,
        @Nullable String link,
        @Nullable String name,
        long amount,
        double first,
        double second) {
    /** Their places are stored. */
    public enum Kind {
        ADMIT,
        /** The name is the reason. */
        REFUSE,
        /** The amount is millicores, or thousandths of the resource with that name. */
        HOLD,
        /** Core-seconds of spare. */
        GRANT,
        /** Gigabytes and dollars. */
        TRANSFER,
        /** The amount is bytes. */
        MEASURE,
        /** Core-seconds and gigabytes, by the holder's word. */
        REPORT
    }

    static final Change ADMITTED = of(Kind.ADMIT, null, 0, Double.NaN, Double.NaN);

    static Change refusal(String reason) {
        return of(Kind.REFUSE, reason, 0, Double.NaN, Double.NaN);
    }

    static Change hold(String site, @Nullable String resource, long thousandths) {
        return site.indexOf('>') < 0
                ? new Change(Kind.HOLD, true, site, null, resource, thousandths, Double.NaN, Double.NaN)
                : new Change(Kind.HOLD, true, null, site, resource, thousandths, Double.NaN, Double.NaN);
    }

    static Change grant(double coreS) {
        return of(Kind.GRANT, null, 0, coreS, Double.NaN);
    }

    static Change transfer(double gb, double usd) {
        return of(Kind.TRANSFER, null, 0, gb, usd);
    }

    static Change measure(long bytes) {
        return of(Kind.MEASURE, null, bytes, Double.NaN, Double.NaN);
    }

    static Change report(@Nullable Double coreS, @Nullable Double gb) {
        return of(Kind.REPORT, null, 0, coreS == null ? Double.NaN : coreS, gb == null ? Double.NaN : gb);
    }

    private static Change of(Kind kind, @Nullable String name, long amount, double first, double second) {
        return new Change(kind, true, null, null, name, amount, first, second);
    }

    /** It counts for that site or link too. */
    Change alsoAt(String place) {
        return at(place, inTotal);
    }

    /** It counts for that site or link, and not in total. */
    Change onlyAt(String place) {
        return at(place, false);
    }

    private Change at(String place, boolean total) {
        boolean isLink = place.indexOf('>') >= 0;
        return new Change(kind, total, isLink ? site : place, isLink ? place : link, name, amount, first, second);
    }

    void applyTo(Account account, boolean isOfPlace, Posting posting, Chronology chronology) {
        switch (kind) {
            case ADMIT -> account.admit();
            case REFUSE -> account.refuse(requireNonNull(name));
            case HOLD -> {
                long more = posting.holds() == Posting.Holds.FREED ? -amount : amount;
                (name == null ? account : account.resource(name))
                        .hold(more, posting.leaseMs(), posting.timeMs(), chronology);
                if (isOfPlace && name == null && posting.holds() == Posting.Holds.TAKEN_AND_ADMITTED) {
                    account.admit();
                }
            }
            case GRANT -> account.grant(first);
            case TRANSFER -> account.transfer(first, second);
            case MEASURE -> account.measure(amount);
            case REPORT -> account.report(first, second);
        }
    }
}
