package dev.tollgate.audit;

import dev.tollgate.model.Exchange.Op;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Follows a resumed lease from holder to holder, on one clock. As in a reply, null stands for the query's submitter. */
final class HandoverCheck {
    private final Findings findings;
    private final Dossier dossier;
    private final @Nullable String submittersName;
    private final String clock;

    /** The replies that showed the lease held, in the order in which they were asked for. */
    private final List<Fact.Seen> held;

    HandoverCheck(Findings findings, Dossier dossier, @Nullable String submittersName, String clock) {
        this.findings = findings;
        this.dossier = dossier;
        this.submittersName = submittersName;
        this.clock = clock;
        held = dossier.exchanges.stream()
                .filter(one -> one.clock().equals(clock) && dossier.showsRunning(one))
                .sorted(Comparator.comparingLong(Fact.Seen::sentUs))
                .toList();
    }

    void check() {
        startedEarly()
                .forEach(holder -> findings.add(
                        Promise.CAPACITY,
                        dossier.id + " let " + holder + " start while an earlier holder was still promised time"));
        held.stream()
                .map(Fact.Seen::holder)
                .distinct()
                .filter(holder -> timesTakenOverBy(holder) > resumesBy(holder))
                .forEach(holder -> findings.add(
                        Promise.DURABILITY,
                        dossier.id + " was shown held by " + Objects.requireNonNullElse(holder, "its submitter")
                                + " after a reply had shown a later holder"));
    }

    /** A holder may be told to run only once each earlier one has said that it has stopped, or its time has run out. */
    private Set<String> startedEarly() {
        List<Fact.Seen> promises = held.stream()
                .filter(one -> one.op() != Op.GET)
                .sorted(Comparator.comparingLong(Fact.Seen::answeredUs))
                .toList();
        Map<@Nullable String, Long> stopsUs = new HashMap<>();
        Map<@Nullable String, Long> runsUntilUs = new HashMap<>();
        Set<String> early = new TreeSet<>();
        int made = 0;
        for (Fact.Seen reply : held) {
            for (; made < promises.size() && promises.get(made).answeredUs() < reply.sentUs(); made++) {
                Fact.Seen promise = promises.get(made);
                long stopUs = stopsUs.computeIfAbsent(promise.holder(), this::stopUs);
                runsUntilUs.merge(promise.holder(), Math.min(promise.promisedUntilUs(), stopUs), Math::max);
            }
            if (reply.resumed() != null && reply.resumed().waitS() == 0) {
                String holder = reply.resumed().holder();
                if (runsUntilUs.entrySet().stream()
                        .anyMatch(other -> !holder.equals(other.getKey()) && reply.answeredUs() < other.getValue())) {
                    early.add(holder);
                }
            }
        }
        return early;
    }

    /** An ending speaks for the holder that it names, or else for all. One on another clock may have come at any time. */
    private long stopUs(@Nullable String holder) {
        String name = holder == null ? submittersName : holder;
        return dossier.exchanges.stream()
                .filter(one -> one.asksToEnd()
                        && (one.sentHolder() == null || one.sentHolder().equals(name)))
                .mapToLong(one -> one.clock().equals(clock) ? one.sentUs() : Long.MIN_VALUE)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** How often the replies prove that the lease passed from another to this holder. Overlapping ones prove nothing. */
    private int timesTakenOverBy(@Nullable String holder) {
        int times = 0;
        for (long atUs = Long.MIN_VALUE; ; times++) {
            atUs = nextShownUs(holder, true, nextShownUs(holder, false, atUs));
            if (atUs == Long.MAX_VALUE) {
                return times;
            }
        }
    }

    private long nextShownUs(@Nullable String holder, boolean holding, long askedAfterUs) {
        return held.stream()
                .filter(one -> one.sentUs() > askedAfterUs && Objects.equals(one.holder(), holder) == holding)
                .mapToLong(Fact.Seen::answeredUs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A record may leave out the one resume of a name that is never used again, as the Java client's does. */
    private long resumesBy(@Nullable String holder) {
        return holder == null
                ? 0
                : Math.max(
                        1,
                        dossier.exchanges.stream()
                                .filter(one -> one.op() == Op.RENEW && holder.equals(one.sentHolder()))
                                .count());
    }
}
