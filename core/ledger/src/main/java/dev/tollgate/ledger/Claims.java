package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What one admission holds, by resource index: its placement's reservation, and as much of its tenant's quotas. */
public record Claims(int[] resources, long[] amounts) {
    public static final Claims NONE = new Claims(new int[0], new long[0]);

    /** Null if the placement names something that the estate lacks, or a negative amount. */
    public static @Nullable Claims of(Estate estate, String tenant, Placement.Reserved reserved) {
        Builder claims = new Builder(
                estate, reserved.millicores().size() + reserved.kbps().size() + 2);
        long millicores = claims.addAll(reserved.millicores(), Resource.Kind.COMPUTE);
        long kbps = claims.addAll(reserved.kbps(), Resource.Kind.LINK);
        TenantLimit limit = estate.limitOf(tenant);
        if (limit != null && limit.maxCores() != null) {
            claims.add(Resource.coreQuotaName(limit.name()), millicores, Resource.Kind.QUOTA);
        }
        if (limit != null && limit.maxGbps() != null) {
            claims.add(Resource.bandwidthQuotaName(limit.name()), kbps, Resource.Kind.QUOTA);
        }
        return claims.build();
    }

    public int size() {
        return resources.length;
    }

    /** The two must name different resources. */
    public Claims plus(Claims more) {
        if (more.size() == 0 || size() == 0) {
            return more.size() == 0 ? this : more;
        }
        return new Claims(
                IntStream.concat(Arrays.stream(resources), Arrays.stream(more.resources))
                        .toArray(),
                LongStream.concat(Arrays.stream(amounts), Arrays.stream(more.amounts))
                        .toArray());
    }

    /** 0 if the resource is not claimed. */
    public long amountOf(int resource) {
        for (int claim = 0; claim < resources.length; claim++) {
            if (resources[claim] == resource) {
                return amounts[claim];
            }
        }
        return 0;
    }

    private static final class Builder {
        private final Estate estate;
        private final int[] resources;
        private final long[] amounts;
        private int size;
        private boolean valid = true;

        Builder(Estate estate, int most) {
            this.estate = estate;
            resources = new int[most];
            amounts = new long[most];
        }

        long addAll(Map<String, Long> byName, Resource.Kind kind) {
            long total = 0;
            for (Map.Entry<String, Long> claim : byName.entrySet()) {
                add(claim.getKey(), claim.getValue(), kind);
                total += claim.getValue();
            }
            return total;
        }

        void add(String name, long amount, Resource.Kind kind) {
            int resource = estate.resourceIndex(name);
            valid &= resource != Estate.NONE && estate.resource(resource).kind() == kind && amount >= 0;
            if (amount > 0) {
                resources[size] = resource;
                amounts[size++] = amount;
            }
        }

        @Nullable
        Claims build() {
            return valid ? new Claims(Arrays.copyOf(resources, size), Arrays.copyOf(amounts, size)) : null;
        }
    }
}
