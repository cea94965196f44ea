package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Knows the second copy of a probe or crossing, whose answers would otherwise double at every hop. It may forget one, which
 * is then answered twice. Any thread may call it.
 */
final class RecentProbes {
    private static final int SLOTS = 4096;

    /** A replica that stands by sends the same probe again and again, but far less often than this. */
    private static final long MEMORY_MS = 2000;

    /** A probe is from no site. */
    private record Name(String replyTo, long epoch, long nonce, String from) {}

    private record Seen(Name name, long atMs) {}

    private final AtomicReferenceArray<@Nullable Seen> slots = new AtomicReferenceArray<>(SLOTS);

    boolean isRepeat(Message message, long nowMs) {
        if (message instanceof Message.Probe probe) {
            return isRepeat(new Name(probe.replyTo(), probe.epoch(), probe.nonce(), ""), nowMs);
        }
        return message instanceof Message.Crossing crossing
                && isRepeat(new Name(crossing.replyTo(), crossing.epoch(), crossing.nonce(), crossing.from()), nowMs);
    }

    private boolean isRepeat(Name name, long nowMs) {
        Seen last = slots.getAndSet(Math.floorMod(name.hashCode(), SLOTS), new Seen(name, nowMs));
        return last != null && last.name.equals(name) && nowMs - last.atMs < MEMORY_MS;
    }
}
