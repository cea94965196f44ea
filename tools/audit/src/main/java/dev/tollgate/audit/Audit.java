package dev.tollgate.audit;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Ownership;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the four promises against what clients sent and got, and the cells' histories. Give it every exchange, and
 * then call {@link #finish} once. The evidence overflows to temporary files.
 */
public final class Audit implements AutoCloseable {
    private static final String SHARED_CLOCK = "";

    private final Findings findings = new Findings();
    private final Buckets<Fact> facts = new Buckets<>(Fact[]::new);
    private final Buckets<Fact> takeovers = new Buckets<>(Fact[]::new);
    private final Timelines timelines = new Timelines(findings);
    private final Entitlements entitlements = new Entitlements();
    private final Map<String, String> clockOfClient = new HashMap<>();
    private final @Nullable Duration skew;
    private final LongAdder exchanges = new LongAdder();
    private long decisions;
    private long admissions;
    private long expired;
    private long stillHeld;
    private long lostInRestores;

    /** Times of different clients are never compared. */
    public Audit() {
        this(null);
    }

    /** All clients' clocks agree with each other, and with the times of the outages, to within {@code skew}. */
    public Audit(@Nullable Duration skew) {
        this.skew = skew;
    }

    /**
     * For how many seconds of prompt answers a cell may leave a neglected lease held. Lease time gains at least a
     * quarter of a second in each of them.
     */
    public static double expiryAllowanceS(double leaseS) {
        return 4 * leaseS + 10;
    }

    /** Takes the exchanges of one client, in any order and from any thread. */
    public Consumer<Exchange> recorder(String client) {
        String clock = skew == null ? client : SHARED_CLOCK;
        long slackUs = skew == null ? 0 : skew.toNanos() / 1000;
        clockOfClient.put(client, clock);
        return exchange -> {
            exchanges.increment();
            facts.add(exchange.id(), Fact.Seen.of(clock, slackUs, exchange));
        };
    }

    /** The histories must be read after the last reply that was recorded. */
    public AuditReport finish(EventSource source, List<Outage> outages) throws IOException {
        Map<String, List<Outage>> outagesByClock = new HashMap<>();
        outages.forEach(outage -> outagesByClock
                .computeIfAbsent(clockOf(outage), clock -> new ArrayList<>())
                .add(outage));
        Histories histories = new Histories(source, findings, fact -> facts.add(fact.id(), fact), !outages.isEmpty());
        Estate estate = histories.latest();
        if (estate == null) {
            throw new IOException("No cell's history could be read. " + String.join(" ", histories.gaps()));
        }
        outages.forEach(outage -> outage.checkNames(estate));
        ReplyCheck replies = new ReplyCheck(findings, timelines);
        AdmissionCheck admitted = new AdmissionCheck(findings, timelines, entitlements, estate, outagesByClock);
        if (histories.haveReplacements()) {
            forEachDossier(false, this::tellReplaced);
        }
        forEachDossier(true, dossier -> {
            Ownership.Restore restore = histories.restoreOfHome(dossier.id).orElse(null);
            dossier.restore = restore;
            if (histories.knowAllOf(dossier.id) && restore != null && dossier.decisions.isEmpty()) {
                lostInRestores += dossier.exchanges.stream().anyMatch(Fact.Seen::hasRecord) ? 1 : 0;
                replies.checkUnarchived(
                        dossier,
                        requireNonNull(CellHistory.homeOf(estate, dossier.id)),
                        restore.history().lastSeq());
            } else if (histories.knowAllOf(dossier.id)) {
                replies.check(dossier);
                dossier.decisions.stream().limit(1).forEach(decided -> follow(dossier, decided, admitted));
            }
        });
        timelines.check();
        entitlements.check(histories.highestCapacities(), findings);
        histories.checkBudgets();
        return findings.report(
                new AuditReport.Checked(
                        exchanges.sum(),
                        histories.events(),
                        decisions,
                        admissions,
                        expired,
                        stillHeld,
                        admitted.endedByOthers(),
                        lostInRestores,
                        outages.size()),
                histories.gaps());
    }

    /** Deletes the temporary files. */
    @Override
    public void close() throws IOException {
        facts.close();
        takeovers.close();
        timelines.close();
        entitlements.close();
    }

    private void tellReplaced(Dossier dossier) {
        for (Fact.Decided decided : dossier.decisions) {
            String old = decided.grant() == null ? null : decided.grant().replaces();
            if (old != null) {
                dossier.exchanges.forEach(seen -> takeovers.add(old, seen.toReplaced(old)));
            }
        }
    }

    private void forEachDossier(boolean withTakeovers, Consumer<Dossier> check) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            Map<String, Dossier> dossiers = new LinkedHashMap<>();
            Consumer<Fact> file =
                    fact -> dossiers.computeIfAbsent(fact.id(), Dossier::new).add(fact);
            facts.read(bucket, file);
            if (withTakeovers) {
                takeovers.read(bucket, file);
            }
            dossiers.values().forEach(check);
        }
    }

    private void follow(Dossier dossier, Fact.Decided decided, AdmissionCheck admitted) {
        decisions++;
        Fact.Grant grant = decided.grant();
        if (grant != null) {
            admissions++;
            stillHeld += dossier.release == null && dossier.restore == null ? 1 : 0;
            expired += dossier.release != null && dossier.release.cause() == Lease.State.EXPIRED ? 1 : 0;
            admitted.check(dossier, decided, grant);
        }
    }

    private String clockOf(Outage outage) {
        Set<String> clocks = Set.copyOf(clockOfClient.values());
        String clock = outage.client() != null
                ? clockOfClient.get(outage.client())
                : clocks.size() == 1 ? clocks.iterator().next() : null;
        if (clock == null) {
            throw new InvalidInputException(
                    "outages",
                    "must say whose clock timed " + outage.describe() + ". Set its client to one of the records, "
                            + clockOfClient.keySet() + ", or state how far all their clocks agree.");
        }
        return clock;
    }
}
