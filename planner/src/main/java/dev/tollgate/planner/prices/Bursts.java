package dev.tollgate.planner.prices;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.planner.Room;
import java.nio.DoubleBuffer;
import java.util.Set;
import java.util.stream.DoubleStream;

/** All that the prices know of bursts, and charge for them on top of the steady curves. See docs/bursts.md. */
final class Bursts {
    /** Notes in any other form are ignored, and the bursts are learned afresh. */
    private static final double FORM = 1;

    private final BurstCalendar calendar = new BurstCalendar();
    private final Curves curves;
    private final BurstCurves burstCurves;
    private final BurstToll toll;
    private Estate estate;

    /** What one query pays for bursts. */
    final class Charge {
        private final double exposure;
        private final double toCome;

        private Charge(double exposure, double toCome) {
            this.exposure = exposure;
            this.toCome = toCome;
        }

        /** The share of each wall that it pays on top. In a crowd even a short query keeps many others out. */
        double crowding() {
            return toll.isCrowded() ? exposure : 0;
        }

        /** @param share of the resource, which the amount is */
        double cost(int resource, double fill, double amount, double share) {
            BurstCurve curve = burstCurves.get(resource);
            double cost = exposure
                    * (curve.burstLevel * share + (curves.get(resource).isLink ? 0 : toll.perCore() * amount / 1000));
            return toCome > 0
                    ? cost + exposure * curve.paceWall(fill, toCome) * LearnedTariff.area(curve.paceGrowth(), share)
                    : cost;
        }
    }

    Bursts(Estate estate, Curves curves, Peers peers, Set<Skill> skills) {
        this.estate = estate;
        this.curves = curves;
        burstCurves = new BurstCurves(curves);
        toll = new BurstToll(
                curves, burstCurves, peers, calendar, skills.contains(Skill.BURSTS), skills.contains(Skill.FORESIGHT));
    }

    /** Call it after {@link Curves#amend}. */
    void amend(Estate later) {
        estate = later;
        burstCurves.amend();
    }

    /** @param durationS for how long it is expected to run */
    void offered(Query query, double value, double durationS, double nowS) {
        toll.offered(query.cores(), durationS, value, nowS);
    }

    /** @param waiting queries that have been offered, and are about to be planned */
    void update(Room room, int waiting, double nowS) {
        toll.update(estate, room, waiting, nowS);
    }

    Charge charge(double durationS) {
        return new Charge(toll.exposure(durationS), toll.shareToCome());
    }

    boolean isCrowded() {
        return toll.isCrowded();
    }

    double bulk(Query query, double value, double durationS) {
        return query.cores() * (1 + durationS / curves.scale().memoryS()) / Math.max(value, Double.MIN_NORMAL);
    }

    /** This cell's rate of arrivals outside bursts. */
    double usualPerS() {
        return toll.usualPerS();
    }

    double perS() {
        return toll.perS();
    }

    /** For a successor. Times are counted from the moment of writing, since clocks differ. */
    void write(DoubleStream.Builder out, double nowS) {
        out.add(FORM).add(burstCurves.count());
        for (int resource = 0; resource < burstCurves.count(); resource++) {
            out.add(burstCurves.get(resource).burstLevel).add(burstCurves.get(resource).burstRise);
        }
        for (Burst burst : calendar.past()) {
            out.add(burst.startS() - nowS)
                    .add(burst.lengthS())
                    .add(burst.queries())
                    .add(burst.share());
        }
    }

    /** It reads to the end of the notes. */
    void read(DoubleBuffer in, double writtenAtS) {
        if (in.get() != FORM) {
            return;
        }
        for (int resource = 0, count = (int) in.get(); resource < count; resource++) {
            burstCurves.get(resource).burstLevel = in.get();
            burstCurves.get(resource).burstRise = in.get();
        }
        while (in.hasRemaining()) {
            calendar.add(new Burst(writtenAtS + in.get(), in.get(), in.get(), in.get()));
        }
    }
}
