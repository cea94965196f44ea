package dev.tollgate.ledger;

import dev.tollgate.model.Event;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parts of {@link Ledger#digest}. Replicas of two releases compare these, so they are a wire format: what they cover
 * may change only with the feature level. They use no encoding and no identity, and add up whatever has no order.
 */
final class Digests {
    private Digests() {}

    /** It depends on the order. Each step is SplitMix64's. */
    static long of(long... values) {
        long digest = 0;
        for (long value : values) {
            digest = (digest ^ value) + 0x9e3779b97f4a7c15L;
            digest = (digest ^ (digest >>> 30)) * 0xbf58476d1ce4e5b9L;
            digest = (digest ^ (digest >>> 27)) * 0x94d049bb133111ebL;
            digest ^= digest >>> 31;
        }
        return digest;
    }

    static long ofText(String text) {
        return of(text.chars().asLongStream().toArray());
    }

    /** One term of a sum. An amount of zero is the same as none. */
    static long ofAmount(long key, long amount) {
        return amount == 0 ? 0 : of(key, amount);
    }

    static long ofAmounts(long[] byIndex) {
        long sum = 0;
        for (int index = 0; index < byIndex.length; index++) {
            sum += ofAmount(index, byIndex[index]);
        }
        return sum;
    }

    static <V> long ofAmounts(Map<Integer, V> byIndex, ToLongFunction<V> amount) {
        long sum = 0;
        for (Map.Entry<Integer, V> entry : byIndex.entrySet()) {
            sum += ofAmount(entry.getKey(), amount.applyAsLong(entry.getValue()));
        }
        return sum;
    }

    static long ofLease(Snapshot.HeldLease lease) {
        Transfer transfer = lease.transfer();
        long ofLevelFour = of(
                lease.id().hashCode(),
                ofClaims(lease.claims()),
                lease.lengthMs(),
                lease.deadlineMs(),
                lease.pinnedMs(),
                ofClaims(lease.onShares()),
                ofResumption(lease.resumption()),
                transfer == null ? 0 : ofTransfer(transfer));
        return lease.runLimitMs() == null ? ofLevelFour : of(ofLevelFour, lease.runLimitMs());
    }

    private static long ofTransfer(Transfer transfer) {
        long own = of(transfer.microUsd(), transfer.fromMs(), transfer.fromDateMs(), transfer.lengthMs());
        for (Transfer.Claim claim : Objects.requireNonNullElse(transfer.claims(), List.<Transfer.Claim>of())) {
            own = of(
                    own,
                    claim.site().hashCode(),
                    claim.run(),
                    Double.hashCode(claim.margin()),
                    claim.microUsd(),
                    claim.resentMicroUsd());
        }
        Transfer.Line line = transfer.line();
        return line == null
                ? own
                : of(
                        own,
                        line.first().hashCode(),
                        line.billedMicroUsd(),
                        line.replacements(),
                        line.sites().hashCode());
    }

    static long ofShares(Map<Integer, Terms.Share> shares) {
        return ofAmounts(shares, share -> of(share.open(), share.claimed()));
    }

    static long ofTerms(Terms terms, long ofShares) {
        return of(
                ofAmounts(terms.granted(), Digests::ofGranted)
                        + ofAmounts(terms.held(), term -> term.request().impliesShares() ? 1 : 0),
                ofAmounts(terms.lapsesHeard(), lapses -> lapses),
                ofShares,
                ofAmounts(terms.heirs(), heir -> heir + 1L)
                        + ofAmounts(terms.signers(), signer -> of(signer.cell(), signer.longestS())));
    }

    /** An owner adds pins to a request that implies its shares, so those are more than the log's own bytes. */
    private static long ofGranted(Terms.Granted term) {
        long digest = of(term.atMs(), term.lapses(), term.lapsedToMs());
        if (!term.request().impliesShares()) {
            return digest;
        }
        long pins = 0;
        for (TermRequest.Pin pin : term.request().pins()) {
            pins += of(pin.resource(), pin.amount(), pin.untilMs());
        }
        return of(digest, pins);
    }

    /** Without the query and the decision, which are the log's own bytes. */
    static long ofEvent(Event event) {
        if (event instanceof Event.Admit admit) {
            return of(1, admit.id().hashCode());
        } else if (event instanceof Event.Reject reject) {
            return of(2, reject.id().hashCode());
        } else if (event instanceof Event.Release release) {
            return of(3, release.id().hashCode(), release.cause().name().hashCode());
        } else if (event instanceof Event.Report report) {
            return of(6, report.id().hashCode());
        } else if (event instanceof Event.Claim claim) {
            return of(17, claim.id().hashCode(), claim.site().hashCode());
        } else if (event instanceof Event.Spare spare) {
            return of(18, spare.id().hashCode(), spare.site().hashCode(), Double.hashCode(spare.coreS()));
        } else if (event instanceof Event.Keep keep) {
            return of(20, keep.id().hashCode(), keep.change().hashCode());
        } else if (event instanceof Event.Preempt preempt) {
            return of(19, preempt.id().hashCode(), preempt.at().hashCode());
        } else if (event instanceof Event.Loan loan) {
            return of(4, loan.resource().hashCode(), loan.borrower().hashCode(), loan.lent(), loan.returned());
        }
        return event instanceof Event.Capacity capacity
                ? of(5, capacity.resource().hashCode(), capacity.capacity())
                : 0;
    }

    private static long ofResumption(Snapshot.@Nullable Resumption last) {
        return last == null
                ? 0
                : of(
                        last.names().hashCode()
                                + Objects.hashCode(last.superseded())
                                + Objects.hashCode(last.holdersUntilMs()),
                        last.aloneAtMs(),
                        last.previous() == null ? 0 : last.previous().othersUntilMs());
    }

    private static long ofClaims(Claims claims) {
        long sum = 0;
        for (int claim = 0; claim < claims.size(); claim++) {
            sum += ofAmount(claims.resources()[claim], claims.amounts()[claim]);
        }
        return sum;
    }
}
