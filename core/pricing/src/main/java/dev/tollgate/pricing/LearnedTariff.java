package dev.tollgate.pricing;

import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Tariff;

/** What one query pays under the curves. Each planner has its own, since it remembers their heights between plans. */
final class LearnedTariff implements Tariff {
    /** A query that runs for this many memories pays half by the present fill, and half by the fill to come. */
    private static final double SPOT_MEMORIES = 0.4;
    /** Below this fill, what was learned counts for less and less, so that an idle estate refuses nothing. */
    private static final double IN_USE_FILL = 0.2;

    private final Curves curves;
    private final Overruns overruns;
    private final Bursts bursts;
    private final Heights[] present;
    private final Heights[] idle;

    /** A curve at one fill. Few fills change between two plans, so this saves most of the exponentials. */
    private static final class Heights {
        long version = -1;
        long used;
        long capacity;
        double fill;
        double rent;
        double wall;
        double steadying;
        final double[] rentUntil = new double[Endings.HORIZONS.length];
    }

    LearnedTariff(Curves curves, Overruns overruns, Bursts bursts) {
        this.curves = curves;
        this.overruns = overruns;
        this.bursts = bursts;
        present = new Heights[curves.count()];
        idle = new Heights[curves.count()];
        for (int resource = 0; resource < present.length; resource++) {
            present[resource] = new Heights();
            idle[resource] = new Heights();
        }
    }

    @Override
    public Costs present(Query query, AvailableCapacity room) {
        return new Charge(query, room, false);
    }

    @Override
    public Costs idle(Query query, AvailableCapacity room) {
        return new Charge(query, room, true);
    }

    private final class Charge implements Costs {
        private final AvailableCapacity room;
        private final boolean empty;
        private final double spotS;
        private final double laterS;
        /** Its duration lies between this horizon and the next, this far toward the next. */
        private final int horizon;

        private final double beyond;
        private final double siteWallShare;
        private final double linkWallShare;
        private final Bursts.Charge burst;
        private final double usdWeight;

        Charge(Query query, AvailableCapacity room, boolean empty) {
            double durationS = overruns.expectedS(query);
            usdWeight = curves.usdWeight(query);
            this.room = room;
            this.empty = empty;
            double memories = durationS / curves.scale().memoryS();
            spotS = durationS / (1 + memories / SPOT_MEMORIES);
            laterS = durationS - spotS;
            horizon = memories < Endings.HORIZONS[1] ? 0 : 1;
            double ratio = Math.log(memories / Endings.HORIZONS[horizon])
                    / Math.log(Endings.HORIZONS[horizon + 1] / Endings.HORIZONS[horizon]);
            beyond = Math.max(0, Math.min(1, ratio));
            burst = bursts.charge(durationS);
            siteWallShare = memories / (memories + Curve.SITE.wallTime());
            linkWallShare = memories / (memories + Curve.LINK.wallTime());
        }

        @Override
        public double cost(int resource, double amount) {
            Curve curve = curves.get(resource);
            Heights heights = heights(resource, curve);
            double share = amount / heights.capacity;
            double wallShare = curve.isLink ? linkWallShare : siteWallShare;
            if (heights.used == 0) {
                // Exactly the idle cost, or a crowd could have an idle estate refuse a query that fits.
                return wallShare * wallArea(curve, heights, share);
            }
            double wall = (burst.crowding() + wallShare * (1 + wallShare * heights.steadying))
                    * wallArea(curve, heights, share);
            double later = (1 - beyond) * heights.rentUntil[horizon] + beyond * heights.rentUntil[horizon + 1];
            double rent = curve.level * (spotS * heights.rent + laterS * later) * area(curve.rentGrowth, share);
            double toll = burst.cost(resource, heights.fill, amount, share);
            return wall + Math.min(1, heights.fill / IN_USE_FILL) * (rent + toll);
        }

        @Override
        public double usdWeight() {
            return usdWeight;
        }

        private Heights heights(int resource, Curve curve) {
            Heights heights = empty ? idle[resource] : present[resource];
            long used = empty ? 0 : room.used(resource);
            long capacity = room.capacity(resource);
            if (heights.version != curves.version() || heights.used != used || heights.capacity != capacity) {
                heights.version = curves.version();
                heights.used = used;
                heights.capacity = capacity;
                heights.fill = empty ? 0 : curves.likelyFill(resource, room);
                heights.steadying = empty ? 0 : curve.steadying(Curves.fill(resource, room));
                heights.rent = curve.rent(heights.fill);
                heights.wall = curve.wall(heights.fill);
                for (int i = 0; i < heights.rentUntil.length && !empty; i++) {
                    heights.rentUntil[i] = curve.rentUntil(i, heights.fill);
                }
            }
            return heights;
        }
    }

    /** A narrow wall is too low to write down at the bottom, so a long stretch is measured from its top. */
    private static double wallArea(Curve curve, Heights heights, double share) {
        return curve.wallGrowth * share < 1
                ? heights.wall * area(curve.wallGrowth, share)
                : (curve.wall(Math.min(1, heights.fill + share)) - heights.wall) / curve.wallGrowth;
    }

    /** Under {@code exp(growth * x)}, from 0 to the share. */
    static double area(double growth, double share) {
        double x = growth * share;
        return x < 0.1
                ? share * (1 + x * (1 / 2.0 + x * (1 / 6.0 + x * (1 / 24.0 + x / 120))))
                : (Math.exp(x) - 1) / growth;
    }
}
