package dev.tollgate.replay.speeds;

import dev.tollgate.spare.Spare;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The spare of one site or link. What a tenant has not reserved of its guaranteed cores is for its own queries alone. They
 * use that first, and compete with everyone for the rest.
 *
 * @param <Q> what the caller knows a query by
 */
final class Pools<Q> {
    private final class Pool {
        final Spare<Share> spare = new Spare<>();
        final long capacity;
        long reserved;

        Pool(long capacity) {
            this.capacity = capacity;
            spare.setRoom(capacity, 0);
        }

        /** Returns the change in what does not fit. */
        long addReserved(long amount) {
            long before = Math.max(capacity, reserved);
            reserved += amount;
            spare.setRoom(capacity, reserved);
            return Math.max(capacity, reserved) - before;
        }
    }

    /** One query's part. Its speed is the sum of what it has from its tenant's pool, and from the common one. */
    final class Share {
        private final Q query;
        private final Spare<Share>.@Nullable Share ofOwn;
        private final Spare<Share>.Share ofCommon;
        private double speed;
        private double ownSpeed;

        private Share(Q query, @Nullable Pool own, long need, double floor, double rank) {
            this.query = query;
            ofOwn = own == null ? null : own.spare.join(this, need, floor, rank);
            ofCommon = common.spare.join(this, need, own == null ? floor : 0, rank);
        }

        double offer() {
            return ofOwn == null ? ofCommon.offer() : Math.min(1, ofOwn.offer() + ofCommon.offer());
        }

        /** A query that slows down takes no more of either pool. */
        void use(double next) {
            if (ofOwn != null) {
                ownSpeed = Math.min(next, next > speed ? ofOwn.offer() : ownSpeed);
                ofOwn.use(ownSpeed);
            }
            ofCommon.use(next - ownSpeed);
            speed = next;
        }

        void leave() {
            if (ofOwn != null) {
                ofOwn.leave();
            }
            ofCommon.leave();
        }
    }

    private final Map<String, Pool> guaranteed = new HashMap<>();
    private final Pool common;

    Pools(long capacity, Map<String, Long> guaranteesByTenant) {
        guaranteesByTenant.forEach((tenant, amount) -> guaranteed.put(tenant, new Pool(amount)));
        common = new Pool(Math.max(
                0,
                capacity
                        - guaranteesByTenant.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()));
    }

    void addReserved(String tenant, long amount) {
        Pool own = guaranteed.get(tenant);
        common.addReserved(own == null ? amount : own.addReserved(amount));
    }

    Share join(Q query, String tenant, long need, double floor, double rank) {
        return new Share(query, guaranteed.get(tenant), need, floor, rank);
    }

    /** After that tenant has taken more, tells the last in rank the speeds at which all fits again. */
    void takeBack(String tenant, ObjDoubleConsumer<Q> slowTo) {
        Pool own = guaranteed.get(tenant);
        if (own != null) {
            own.spare.takeBack((share, ownSpeed) -> {
                double next = share.speed - (share.ownSpeed - ownSpeed);
                share.ownSpeed = ownSpeed;
                slowTo.accept(share.query, Math.max(ownSpeed, next));
            });
        }
        common.spare.takeBack((share, commonSpeed) -> slowTo.accept(share.query, share.ownSpeed + commonSpeed));
    }
}
