package dev.tollgate.spare.sites;

import dev.tollgate.spare.sites.SpareMessage.Terms;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The terms of running rigid work, at an agent. With them a holder can change its node while its cell has no leader. */
public final class Deposits {
    /** The holder's last answer has run out by then. */
    private static final long KEPT_FOR = 2 * SpareTimes.ANSWER_LIFE;

    private record Kept(Terms terms, long at) {
        int size() {
            return 1 + terms.needs().millicores().size() + terms.needs().kbps().size();
        }
    }

    private final int mostAmounts;
    /** The oldest is first. */
    private final Map<String, Kept> byId = new LinkedHashMap<>();

    private int amounts;

    public Deposits(int mostAmounts) {
        this.mostAmounts = mostAmounts;
    }

    public void keep(Terms terms, long now) {
        forgetOld(now);
        forget(terms.id());
        Kept kept = new Kept(terms, now);
        if (amounts + kept.size() <= mostAmounts) {
            byId.put(terms.id(), kept);
            amounts += kept.size();
        }
    }

    public @Nullable Terms find(String id, long now) {
        forgetOld(now);
        Kept kept = byId.get(id);
        if (kept == null || kept.terms.leaseLeft() <= now - kept.at) {
            return null;
        }
        Terms was = kept.terms;
        return new Terms(id, was.tenant(), was.rank(), was.needs(), was.value(), was.leaseLeft() - (now - kept.at));
    }

    private void forgetOld(long now) {
        while (!byId.isEmpty() && now - byId.values().iterator().next().at > KEPT_FOR) {
            forget(byId.keySet().iterator().next());
        }
    }

    private void forget(String id) {
        Kept kept = byId.remove(id);
        amounts -= kept == null ? 0 : kept.size();
    }
}
