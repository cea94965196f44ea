package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.DoubleStream;

/** All that the prices know of bursts, and charge for them on top of the steady curves. See docs/bursts.md. */
final class Bursts {
    /** Notes in any other form are ignored, and the bursts are learned afresh. */
    private static final double FORM = 2;

    private static final double FEWEST_REMEMBERED = 20;
    /** A toll that was solved with the waiting queries in view stands for this long. */
    private static final double GATHERED_FOR_S = 0.2;
    /** On an estate fuller than this, the first queries of a burst can take much of what is left. */
    private static final double TIGHT_FILL = 0.5;
    /** About what hot resources charge in a burst for one lump of a site's load, in ordinary queries. */
    private static final double WALLS_PER_LUMP = 0.3;

    private final BurstDetector detector = new BurstDetector();
    private final BurstCalendar calendar = new BurstCalendar();
    private final RecentQueries recent = new RecentQueries();
    private final BurstToll toll = new BurstToll(recent);
    private final Foresight foresight = new Foresight(calendar, recent);
    private final PresentBurst present;
    private final Curves curves;
    private final BurstCurves burstCurves;
    private final Set<Skill> skills;
    private Estate estate;
    private Cores cores = Cores.UNKNOWN;
    private double nowS;
    private double gatheredAtS = Double.NEGATIVE_INFINITY;

    /** What one query pays for bursts. */
    final class Charge {
        /** To the present burst. */
        private final double exposure;
        /** To those that are expected. */
        private final double ahead;

        private Charge(double durationS) {
            exposure = toll.exposure(durationS);
            ahead = foresight.exposure(durationS, nowS, present.matters());
        }

        /** The share of each wall that it pays on top. In a crowd even a short query keeps many others out. */
        double crowding() {
            return exposure;
        }

        /** @param share of the resource, which the amount is */
        double cost(int resource, double fill, double amount, double share) {
            if (exposure + ahead == 0) {
                return 0;
            }
            BurstCurve curve = burstCurves.get(resource);
            double cost = (exposure + ahead) * curve.level * curves.scale().value() * share;
            if (!curves.get(resource).isLink) {
                cost += (exposure * toll.beyond(cores.burstLevel()) + ahead * foresight.perCore()) * amount / 1000;
            }
            return toll.shareToCome() > 0 ? cost + exposure * curve.paceCost(fill, share, toll.shareToCome()) : cost;
        }
    }

    Bursts(Estate estate, Curves curves, Peers peers, Set<Skill> skills) {
        this.estate = estate;
        this.curves = curves;
        this.skills = skills;
        burstCurves = new BurstCurves(curves);
        present = new PresentBurst(detector, calendar, toll, peers);
    }

    /** Call it after {@link Curves#amend}. */
    void amend(Estate later) {
        estate = later;
        burstCurves.amend();
    }

    /** @param durationS for how long it is expected to run */
    void offered(Query query, double value, double durationS, double atS) {
        Ask ask = new Ask(query.cores(), durationS, value);
        moveTo(atS);
        present.offered(ask);
        recent.add(ask, detector.isFlowing());
    }

    void advance(AvailableCapacity room, double atS) {
        look(room, atS);
        if (!present.matters() || atS - gatheredAtS > GATHERED_FOR_S) {
            solve(List.of(), 0);
        }
        if (skills.contains(Skill.FORESIGHT) && !detector.isBursting()) {
            foresight.update(cores, detector.usualPerS(), atS);
        }
    }

    /** @param stalenessS the mean age of news from other cells */
    void gathered(List<Ask> waiting, AvailableCapacity room, double stalenessS, double atS) {
        look(room, atS);
        gatheredAtS = atS;
        solve(waiting, stalenessS);
    }

    Charge charge(double durationS) {
        return new Charge(durationS);
    }

    boolean isCrowded() {
        boolean tight = cores.used() > TIGHT_FILL * cores.total();
        return present.matters() || (skills.contains(Skill.BURSTS) && detector.isOpening(tight));
    }

    boolean isMarginal(Ask ask) {
        Scale scale = curves.scale();
        return toll.isMarginal(
                ask, scale.millicores() > 0 ? WALLS_PER_LUMP * scale.value() * 1000 / scale.millicores() : 0);
    }

    double bulk(Ask ask) {
        return ask.cores()
                * (1 + ask.durationS() / curves.scale().memoryS())
                / Math.max(ask.value(), Double.MIN_NORMAL);
    }

    /** This cell's rate of arrivals outside bursts. */
    double usualPerS() {
        return detector.usualPerS();
    }

    double perS() {
        return detector.perS();
    }

    /** For a successor. Times are counted from the moment of writing, since clocks differ. */
    void write(DoubleStream.Builder out, double atS) {
        out.add(FORM).add(burstCurves.count());
        for (int resource = 0; resource < burstCurves.count(); resource++) {
            out.add(burstCurves.get(resource).level).add(burstCurves.get(resource).rise);
        }
        for (Burst burst : calendar.past()) {
            out.add(burst.startS() - atS)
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
            burstCurves.get(resource).level = in.get();
            burstCurves.get(resource).rise = in.get();
        }
        List<Burst> past = new ArrayList<>();
        while (in.hasRemaining()) {
            past.add(new Burst(writtenAtS + in.get(), in.get(), in.get(), in.get()));
        }
        calendar.addAll(past);
    }

    private void look(AvailableCapacity room, double atS) {
        if (detector.isBursting()) {
            burstCurves.notePeaks(room);
        } else {
            burstCurves.noteCalm(room);
            present.clear();
        }
        moveTo(atS);
        cores = Cores.of(estate, room, curves, burstCurves);
    }

    private void solve(List<Ask> waiting, double stalenessS) {
        if (skills.contains(Skill.BURSTS)) {
            present.solve(waiting, cores, curves.scale(), stalenessS, nowS);
        }
    }

    private void moveTo(double atS) {
        nowS = atS;
        boolean wasBursting = detector.isBursting();
        boolean ended = detector.moveTo(atS, curves.scale());
        if (wasBursting && !detector.isBursting()) {
            boolean remembered = ended && present.matters() && detector.queries() >= FEWEST_REMEMBERED;
            if (remembered) {
                calendar.addAll(List.of(detector.burst()));
            }
            burstCurves.closeBurst(remembered);
            present.clear();
            toll.liftIfDue(atS);
        }
    }
}
