package dev.tollgate.model;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes of heap a value takes, erring high. Whatever holds values that clients shape counts these. The ledger
 * does too, so a change to an event's figure needs a feature level.
 */
public final class Footprint {
    /** An object with a few fields, and the reference to it. */
    public static final long OBJECT_BYTES = 48;

    private static final long EVENT_BYTES = 512;

    private Footprint() {}

    /** Of its lists and texts, but for its ID. */
    public static long of(@Nullable Query query) {
        if (query == null) {
            return 0;
        }
        long bytes = of(query.tenant()) + of(query.replaces()) + of(query.computeSites());
        // Indexes, since every replica does this for each decision, and iterators of many classes made it slow.
        if (query.labels() instanceof SmallMap<String> labels) {
            for (int at = 0; at < labels.size(); at++) {
                bytes += OBJECT_BYTES + of(labels.nameAt(at)) + of(labels.valueAt(at));
            }
        }
        for (int at = 0; at < query.inputs().size(); at++) {
            Input input = query.inputs().get(at);
            bytes += OBJECT_BYTES + of(input.name()) + of(input.group()) + of(input.sites()) + of(input.allowedSites());
            bytes += ofAmounts(input.resources());
        }
        return bytes;
    }

    public static long of(Decision decision) {
        if (decision instanceof Decision.Admission admission) {
            return of(admission.id()) + of(admission.placement());
        }
        Decision.Rejection rejection = (Decision.Rejection) decision;
        long bytes = of(rejection.id()) + of(rejection.message());
        for (Decision.Blocker blocker : rejection.blockedBy()) {
            bytes += OBJECT_BYTES + of(blocker.resource());
        }
        return bytes;
    }

    /** Routes share their sites' names. */
    public static long of(Placement placement) {
        long bytes = OBJECT_BYTES
                * (placement.reserved().millicores().size()
                        + placement.reserved().kbps().size());
        if (!placement.reserved().resources().isEmpty()) {
            for (Map<String, Double> amounts : placement.reserved().resources().values()) {
                bytes += OBJECT_BYTES + ofAmounts(amounts);
            }
        }
        for (int at = 0; at < placement.parts().size(); at++) {
            Placement.Part part = placement.parts().get(at);
            bytes += 2 * OBJECT_BYTES
                    + Long.BYTES
                            * (long) (part.route().size() + part.resultRoute().size());
        }
        return bytes;
    }

    private static long ofAmounts(Map<String, Double> byName) {
        return byName.isEmpty() ? 0 : 2 * OBJECT_BYTES * (1 + byName.size()) + ofNames(byName);
    }

    private static long ofNames(Map<String, ?> byName) {
        if (!(byName instanceof SmallMap<?> small)) {
            return of(byName.keySet());
        }
        long bytes = 0;
        for (int at = 0; at < small.size(); at++) {
            bytes += of(small.nameAt(at));
        }
        return bytes;
    }

    public static long of(@Nullable Actual actual) {
        return actual == null || actual.linkBytes() == null
                ? 0
                : OBJECT_BYTES * actual.linkBytes().size()
                        + of(actual.linkBytes().keySet());
    }

    public static long of(Event event) {
        if (event instanceof Event.Admit admit) {
            return EVENT_BYTES + of(admit.query()) + of(admit.decision());
        } else if (event instanceof Event.Reject reject) {
            return EVENT_BYTES + of(reject.query()) + of(reject.decision());
        } else if (event instanceof Event.Release release) {
            return EVENT_BYTES + of(release.actual());
        } else if (event instanceof Event.Report report) {
            return EVENT_BYTES + of(report.actual());
        } else if (event instanceof Event.Keep keep) {
            return EVENT_BYTES + of(keep.change().keySet());
        }
        return EVENT_BYTES
                + (event instanceof Event.Amend amend ? of(amend.charter().resources()) : 0);
    }

    public static long of(@Nullable Collection<String> texts) {
        long bytes = 0;
        if (texts instanceof List<String> list) {
            for (int at = 0; at < list.size(); at++) {
                bytes += of(list.get(at));
            }
        } else if (texts != null) {
            for (String text : texts) {
                bytes += of(text);
            }
        }
        return bytes;
    }

    public static long of(@Nullable String text) {
        return text == null || text.isEmpty() ? 0 : OBJECT_BYTES + (long) Character.BYTES * text.length();
    }
}
