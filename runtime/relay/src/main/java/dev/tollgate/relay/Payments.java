package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.relay.hop.Carried;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives one query's requests their part of its {@link PaidBytes}. A claim cannot be taken back, so one is made only on an exact
 * count. Any thread may use it.
 *
 * <pre>
 * a read does not fit -> new requests wait -> those under way are answered -> senders say what broken reads sent
 *                     -> a route that is paid for, if there is one -> a claim for what is still lacking
 * </pre>
 */
final class Payments {
    private static final long SMALL_FILE_BYTES = 1 << 20;

    /** What a waiting read does for all of them. No method blocks. */
    interface Errands {
        /** Fails if a sender does not answer. */
        Future<List<Carried>> ask(Read broken, ReadRoute.Paid question);

        /** So many bytes in all on each link, so a repeat costs nothing. */
        Future<?> claim(Map<String, Long> bytesByLink);

        /** A retry can come before its reader's broken connection is noticed, and reads that broke together should share a claim. */
        Future<?> pause();
    }

    /** A read whose size a sender has stated. */
    interface Sized {
        /** Those that repeat no earlier read, and so count against the allowance. */
        long newBytes();

        /** Null if the allowance has room for so many new bytes. */
        @Nullable
        ReadRefusal refusalOf(long newBytes);

        /** Null unless another route can take the read with no claim. Then what sends it there. */
        @Nullable
        RuntimeException detour();
    }

    /** One request's wait for its bytes. */
    static final class Wish {
        private final PaidBytes.Way way;
        private final Read read;
        private final long bytes;
        private final @Nullable Sized sized;
        private final Errands errands;
        private final Promise<PaidBytes.Hold> hold = Promise.promise();

        /** Without {@code sized}, the bytes are the most that the read may have, or {@link Long#MAX_VALUE}. It takes what there is. */
        Wish(PaidBytes.Way way, Read read, long bytes, @Nullable Sized sized, Errands errands) {
            this.way = way;
            this.read = read;
            this.bytes = bytes;
            this.sized = sized;
            this.errands = errands;
        }
    }

    private static final class Route {
        final PaidBytes.Way way;

        /** A question follows it, since a relay of 0.6.0 answers only about a file. */
        Read lastRead;

        int unanswered;
        boolean asking;
        boolean silent;

        Route(PaidBytes.Way way, Read lastRead) {
            this.way = way;
            this.lastRead = lastRead;
        }
    }

    private final PaidBytes paid;
    private final Map<Set<String>, Route> routes = new HashMap<>(2);
    private final Set<Wish> waiting = new LinkedHashSet<>(2);
    private boolean busy;
    private boolean hasPaused;

    /** A cap that refuses several reads' claim may still pay for some of them. */
    private boolean claimsSingly;

    Payments(PaidBytes paid) {
        this.paid = paid;
    }

    /** Call {@link #answered} for each hold. */
    synchronized Future<PaidBytes.Hold> hold(Wish wish) {
        routes.computeIfAbsent(wish.way.links(), links -> new Route(wish.way, wish.read));
        waiting.add(wish);
        step();
        return wish.hold.future();
    }

    /** Its hold has shrunk or been given up by now, and the read is charged to the allowance. */
    synchronized void answered(Wish wish) {
        routeOf(wish).unanswered--;
        step();
    }

    /** Does nothing once it has its hold. */
    synchronized void withdraw(Wish wish) {
        refuse(wish, unsettled());
        step();
    }

    private void step() {
        grant();
        if (waiting.isEmpty()) {
            routes.values().forEach(route -> route.silent = false);
            hasPaused = false;
            claimsSingly = false;
            return;
        }
        for (Route route : List.copyOf(routes.values())) {
            if (!waiting.isEmpty()
                    && route.unanswered == 0
                    && !route.asking
                    && !route.silent
                    && paid.isInDoubt(route.way)) {
                ask(route, waiting.iterator().next().errands);
            }
        }
        if (!busy
                && !waiting.isEmpty()
                && routes.values().stream().noneMatch(route -> route.asking || route.unanswered > 0)) {
            decide();
        }
    }

    private void grant() {
        for (Wish wish : List.copyOf(waiting)) {
            if (wish.sized != null && isOpen(wish) && wish.bytes <= paid.safeRoomBytes(wish.way)) {
                grant(wish, wish.bytes);
            }
        }
        if (waiting.stream().allMatch(wish -> wish.sized == null)) {
            for (Wish wish : List.copyOf(waiting)) {
                if (isOpen(wish)) {
                    grant(wish, offerFor(wish.bytes, Math.max(0, paid.safeRoomBytes(wish.way))));
                }
            }
        }
    }

    /** A read of unknown size gets little, since all of it stays held through a cut. A larger one is refused, and so learns its size. */
    private static long offerFor(long mostBytes, long roomBytes) {
        return mostBytes == Long.MAX_VALUE
                ? Math.max(roomBytes / 16, Math.min(roomBytes / 2, SMALL_FILE_BYTES))
                : Math.min(mostBytes, roomBytes);
    }

    private boolean isOpen(Wish wish) {
        return !routeOf(wish).asking && !paid.mustAsk(wish.way);
    }

    private void grant(Wish wish, long bytes) {
        if (waiting.remove(wish)) {
            Route route = routeOf(wish);
            route.unanswered++;
            route.lastRead = wish.read;
            wish.hold.complete(paid.hold(wish.way, bytes));
        }
    }

    private void ask(Route route, Errands errands) {
        route.asking = true;
        ReadRoute.Paid question = paid.question(route.way);
        errands.ask(route.lastRead, question)
                .onComplete(senders -> hear(route, question, senders), fault -> hear(route, question, null));
    }

    private synchronized void hear(Route route, ReadRoute.Paid question, @Nullable List<Carried> senders) {
        route.asking = false;
        route.silent = senders == null;
        if (senders != null) {
            paid.hear(route.way, question, senders);
        }
        step();
    }

    /** Nothing is under way, and every sender that could be asked has answered. */
    private void decide() {
        boolean inDoubt = routes.values().stream().anyMatch(route -> route.silent);
        int before = waiting.size();
        for (Wish wish : List.copyOf(waiting)) {
            Sized sized = wish.sized;
            RuntimeException refusal = sized == null ? null : sized.refusalOf(sized.newBytes());
            refusal = refusal == null && sized != null ? sized.detour() : refusal;
            if (refusal != null) {
                refuse(wish, refusal);
            } else if (sized != null && isOpen(wish) && wish.bytes <= paid.roomBytes(wish.way)) {
                grant(wish, wish.bytes);
            } else if (inDoubt && (sized != null || !isOpen(wish))) {
                refuse(wish, unsettled());
            }
        }
        Wish first =
                waiting.stream().filter(wish -> wish.sized != null).findFirst().orElse(null);
        if (waiting.size() < before) {
            step();
        } else if (first != null) {
            busy = true;
            if (hasPaused) {
                claim(first);
            } else {
                first.errands.pause().onComplete(paused -> resume(true));
            }
        }
    }

    /** For the waiting reads on its route that fit the allowance together. The others would be refused, so none is paid for. */
    private void claim(Wish first) {
        List<Wish> covered = new ArrayList<>();
        long newBytes = 0;
        for (Wish wish : waiting) {
            Sized sized = wish.sized;
            if (sized != null
                    && wish.way.links().equals(first.way.links())
                    && (covered.isEmpty() || (!claimsSingly && sized.refusalOf(newBytes + sized.newBytes()) == null))) {
                covered.add(wish);
                newBytes += sized.newBytes();
            }
        }
        long moreBytes = covered.stream().mapToLong(wish -> wish.bytes).sum() - paid.roomBytes(first.way);
        first.errands
                .claim(paid.boughtWith(first.way, moreBytes))
                .onComplete(granted -> bought(first.way, moreBytes), fault -> notBought(covered, fault));
    }

    private synchronized void bought(PaidBytes.Way way, long moreBytes) {
        paid.buy(way, moreBytes);
        resume(false);
    }

    private synchronized void notBought(List<Wish> covered, Throwable fault) {
        if (covered.size() > 1 && ReadRefusal.statusOf(fault) == ReadRefusal.BEYOND_ALLOWANCE) {
            claimsSingly = true;
        } else {
            covered.forEach(wish -> refuse(wish, fault));
        }
        resume(true);
    }

    private synchronized void resume(boolean paused) {
        busy = false;
        hasPaused = paused;
        step();
    }

    private void refuse(Wish wish, Throwable fault) {
        if (waiting.remove(wish)) {
            wish.hold.fail(fault);
        }
    }

    private Route routeOf(Wish wish) {
        return requireNonNull(routes.get(wish.way.links()));
    }

    private static ReadRefusal unsettled() {
        return new ReadRefusal(
                503,
                "Other reads may have used what this query paid for, and a relay on their route has not said how much."
                        + " Try again.");
    }
}
