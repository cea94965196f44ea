package dev.tollgate.analysis.querylog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.analysis.querylog.SortedRows.Row;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the cells' histories into one trace. A query arrives at its decision, and a refused one runs as planned. One that
 * was resized or moved has a line for each admission, since no one demand has both its bill and its cores.
 */
public final class HistoryImport implements Closeable {
    /** One admission of a query, how long it held its room, and the resizes that were refused meanwhile. */
    private record Stage(Query query, Event.Admit admit, double heldS, List<Event.Reject> refusals) {}

    /** A query and its replacements. */
    private static final class Line {
        final List<Stage> stages = new ArrayList<>(1);

        /** Of its last stage. Null while that runs. */
        Event.@Nullable Release release;

        /** What its last stage was granted above its floor. */
        double spareCoreS;

        boolean preempted;

        Stage last() {
            return stages.get(stages.size() - 1);
        }

        void endAfter(double heldS) {
            stages.set(stages.size() - 1, new Stage(last().query, last().admit, heldS, last().refusals));
        }
    }

    /** A site may tell of spare, or of a stop, this long after the release. */
    private static final Duration LATEST_NOTE = Duration.ofMinutes(2);

    private static final Pattern NUMBERED_CELL = Pattern.compile("([^@]+)(@[^@:]+):(\\d+)");

    private final Estate estate;
    private final ReplayLag lag;
    private final SortedRows rows;
    private final Map<String, Line> running = new LinkedHashMap<>();

    /** Released ones that a late note may yet concern, the oldest first. */
    private final Map<String, Line> ended = new LinkedHashMap<>();

    /** The one that was released last, which the next admission may replace. */
    private @Nullable Line released;

    private long queries;
    private long resizesLeftOut;
    private long undatedLeftOut;
    private Chronology chronology = Chronology.NONE;

    /** The estate is the cluster's as it is now. Rows past {@code memoryBytes} go to the scratch folder. */
    public HistoryImport(Estate estate, Path scratch, long memoryBytes) {
        this.estate = estate;
        lag = new ReplayLag(estate);
        rows = new SortedRows(Comparator.comparingLong(Row::atNanos).thenComparing(Row::id), scratch, memoryBytes);
    }

    public void beginHistory(Chronology ofCell) {
        chronology = ofCell;
    }

    /** Takes a stretch of one cell's history in order, with its dates corrected, and then {@link #endHistory}. */
    public void add(Event event) {
        if ((event instanceof Event.Admit || event instanceof Event.Reject) && chronology.isUndated(event)) {
            undatedLeftOut++;
        } else if (event instanceof Event.Admit admit) {
            admitted(admit);
        } else if (event instanceof Event.Release release) {
            addReleased();
            addEndedBefore(release.time().minus(LATEST_NOTE));
            released = running.remove(release.id());
            if (released != null) {
                released.release = release;
                released.endAfter(secondsBetween(released.last().admit.time(), release.time()));
            }
        } else if (event instanceof Event.Spare spare) {
            withLine(spare.id(), line -> line.spareCoreS += spare.coreS());
        } else if (event instanceof Event.Preempt stop) {
            withLine(stop.id(), line -> line.preempted = true);
        } else if (event instanceof Event.Reject reject
                && reject.query() != null
                && !reject.decision().reason().equals(Reasons.CANCELLED)) {
            refused(reject, reject.query());
        }
    }

    /** What still runs at the end runs at least as long as planned. */
    public void endHistory(Instant end) {
        addReleased();
        addEndedBefore(Instant.MAX);
        for (Line line : running.values()) {
            Event.Admit admit = line.last().admit;
            double heldS = secondsBetween(admit.time(), end);
            line.endAfter(
                    admit.decision().placement().floor() < 1
                            ? heldS
                            : Math.max(admit.query().durationS(), heldS));
            addLine(line);
        }
        running.clear();
    }

    /** Refused ones whose query is not in the trace. */
    public long resizesLeftOut() {
        return resizesLeftOut;
    }

    public long undatedLeftOut() {
        return undatedLeftOut;
    }

    public long queries() {
        return queries;
    }

    public void writeTo(OutputStream out) throws IOException {
        rows.writeTrace(out);
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    private void admitted(Event.Admit admit) {
        Line line = released;
        Query query = admit.query();
        if (line != null && line.last().admit.id().equals(query.replaces())) {
            released = null;
            line.release = null;
            line.spareCoreS = 0;
        } else {
            line = new Line();
            query = query.replaces() == null ? query : partThatWasBilled(admit);
        }
        line.stages.add(new Stage(query, admit, 0, new ArrayList<>(0)));
        running.put(admit.id(), line);
    }

    /** It replaced a query from before the stretch, which paid for the rest of its data. */
    private static Query partThatWasBilled(Event.Admit admit) {
        double usd = admit.decision().placement().usd();
        double share = usd == 0 ? 1 : admit.billedUsd() / usd;
        return admit.query()
                .withInputs(admit.query().inputs().stream()
                        .map(input -> new Input(
                                input.name(),
                                input.sites(),
                                share * input.gb(),
                                input.cores(),
                                share * input.outputGb(),
                                input.splittable(),
                                input.group(),
                                input.allowedSites(),
                                input.days(),
                                input.resources()))
                        .toList());
    }

    private void refused(Event.Reject reject, Query query) {
        Line line = query.replaces() == null ? null : running.get(query.replaces());
        if (line != null) {
            line.last().refusals.add(reject);
        } else if (query.replaces() != null) {
            resizesLeftOut++;
        } else {
            addRefused(named(query, withoutCell(query.id()), null), reject, 0, query.durationS());
        }
    }

    private void addReleased() {
        if (released != null) {
            Event.Admit admit = released.last().admit;
            if (admit.decision().placement().floor() < 1) {
                ended.put(admit.id(), released);
            } else {
                addLine(released);
            }
            released = null;
        }
    }

    private void addEndedBefore(Instant time) {
        for (Iterator<Line> lines = ended.values().iterator(); lines.hasNext(); ) {
            Line line = lines.next();
            if (!requireNonNull(line.release).time().isBefore(time)) {
                return;
            }
            lines.remove();
            addLine(line);
        }
    }

    private void withLine(String id, Consumer<Line> change) {
        Line line = released != null && released.last().admit.id().equals(id)
                ? released
                : running.getOrDefault(id, ended.get(id));
        if (line != null) {
            change.accept(line);
        }
    }

    /**
     * Only a running query can be replaced, so each stage runs on while the next is being decided. So does a refused resize,
     * which a replay may admit.
     */
    private void addLine(Line line) {
        Iterator<String> ids = withOneHome(line.stages.stream()
                        .flatMap(stage -> Stream.concat(
                                Stream.of(stage.admit.id()),
                                stage.refusals.stream().map(Event.Reject::id)))
                        .map(HistoryImport::withoutCell)
                        .toList())
                .iterator();
        // Lines of one millisecond keep their order.
        int place = 0;
        String held = null;
        for (Iterator<Stage> stages = line.stages.iterator(); stages.hasNext(); ) {
            Stage stage = stages.next();
            Query query = named(stage.query, ids.next(), held);
            held = query.id();
            double runsS =
                    stages.hasNext() ? untilNextS(stage, query) + ReplaySummary.PROMPT_S : lastRunsS(line, query);
            add(query, stage.admit.time().plusNanos(place++), runsS, requireNonNullElse(stage.admit.waitedS(), 0.0));
            for (Iterator<Event.Reject> refusals = stage.refusals.iterator(); refusals.hasNext(); ) {
                Event.Reject refusal = refusals.next();
                Query resize = named(requireNonNull(refusal.query()), ids.next(), held);
                double restS = Math.max(0, runsS - secondsBetween(stage.admit.time(), refusal.time()));
                addRefused(
                        resize, refusal, place++, stages.hasNext() || refusals.hasNext() ? restS : resize.durationS());
            }
        }
    }

    /** A replay sends one resize at a time, so a burst of refusals can put off the next stage. */
    private double untilNextS(Stage stage, Query query) {
        double answeredS = 0;
        for (Event.Reject refusal : stage.refusals) {
            answeredS = Math.max(answeredS, secondsBetween(stage.admit.time(), refusal.time()))
                    + lag.mostSecondsToRefuse(query);
        }
        return Math.max(stage.heldS, answeredS);
    }

    /** The time that the last stage needs at full speed. One that did not get to its end needs more than it had. */
    private double lastRunsS(Line line, Query query) {
        double clockS = clockS(line.last(), query);
        if (line.last().admit.decision().placement().floor() == 1) {
            return wasCutShort(line) ? Math.max(query.durationS(), line.last().heldS + ReplaySummary.PROMPT_S) : clockS;
        }
        double doneS = Math.min(clockS, pacedDoneS(line, query));
        if (wasCutShort(line) || gaveUp(line, clockS - doneS)) {
            return Math.max(query.durationS(), doneS + ReplaySummary.PROMPT_S);
        }
        return line.release == null ? Math.max(query.durationS(), doneS) : doneS;
    }

    /** By the holder's own word, or else by what it was granted. */
    private static double pacedDoneS(Line line, Query query) {
        Event.Release release = line.release;
        Actual actual = release == null ? null : release.actual();
        if (actual != null && actual.fullSpeedS() != null) {
            return actual.fullSpeedS();
        }
        Stage stage = line.last();
        double floor = stage.admit.decision().placement().floor();
        boolean ignoredSpeeds =
                floor == 0 && line.spareCoreS == 0 && release != null && release.cause() == Lease.State.COMPLETED;
        return ignoredSpeeds || query.cores() == 0
                ? stage.heldS
                : floor * stage.heldS + line.spareCoreS / query.cores();
    }

    /** Whether the cluster stopped it, or its tenant's {@code max_run_s} ran out. */
    private boolean wasCutShort(Line line) {
        if (line.release == null || line.release.cause() == Lease.State.COMPLETED) {
            return false;
        }
        Double maxRunS = estate.rulesOf(line.last().query.tenant()).maxRunS();
        double heldS = secondsBetween(line.stages.get(0).admit.time(), line.release.time());
        return line.preempted || (maxRunS != null && heldS >= maxRunS - ReplaySummary.PROMPT_S);
    }

    /** A holder cancels a query with no floor once that has lost too much time. */
    private static boolean gaveUp(Line line, double lostS) {
        return line.release != null
                && line.release.cause() == Lease.State.CANCELLED
                && line.last().admit.decision().placement().floor() == 0
                && lostS > Timeliness.GRACE_S;
    }

    private double clockS(Stage stage, Query query) {
        long fromMs = stage.admit.time().toEpochMilli();
        long lapsedMs = chronology.lapsedMs(fromMs, fromMs + (long) (stage.heldS * 1e3), Chronology.leaseMs(query));
        double ownS = stage.heldS
                - lapsedMs / 1e3
                - lag.secondsFor(query, stage.admit.decision().placement());
        return stage.refusals.stream()
                .mapToDouble(refusal -> secondsBetween(stage.admit.time(), refusal.time()))
                .reduce(Math.max(0, ownS), Math::max);
    }

    /** A refusal that time might have cured came at the end of the query's wait, or when its planned time no longer met its deadline. */
    private void addRefused(Query query, Event.Reject reject, int place, double runsS) {
        TenantLimit rules = estate.rulesOf(query.tenant());
        Double withinS = rules.finishWithinS(query);
        double slackS = withinS == null ? Double.POSITIVE_INFINITY : withinS - query.durationS();
        double waitedS = reject.decision().retryable() ? Math.min(rules.longestWaitS(query), slackS) : 0;
        add(query, reject.time().plusNanos(place), runsS, waitedS);
    }

    private void add(Query query, Instant time, double runsS, double waitedS) {
        long atNanos = Duration.between(Instant.EPOCH, time).toNanos();
        try {
            rows.add(new Row(query.id(), atNanos, 0, queries++, runsS, waitedS, Json.bytes(query)));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static Query named(Query query, String id, @Nullable String replaces) {
        return query.withReplaces(null).withId(id).withReplaces(replaces);
    }

    /** The cluster's cells may differ from a replay's, in which a line's IDs must have one home too. */
    private List<String> withOneHome(List<String> ids) {
        if (ids.size() == 1
                || !ids.stream().allMatch(estate::knowsHomeOf)
                || ids.stream().map(estate::homeOf).distinct().count() == 1) {
            return ids;
        }
        String suffix = estate.suffixOf(estate.homeOf(ids.get(0)));
        return ids.stream()
                .map(id -> QueryId.fitted(id.replace('@', '='), suffix))
                .toList();
    }

    /** A replay founds its cells anew, so an ID's number of a cell moves before its site: {@code q@b:1} becomes {@code q=1@b}. */
    private static String withoutCell(String id) {
        Matcher parts = NUMBERED_CELL.matcher(id);
        return parts.matches() ? QueryId.fitted(parts.group(1) + "=" + parts.group(3), parts.group(2)) : id;
    }

    private static double secondsBetween(Instant start, Instant end) {
        return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
    }
}
