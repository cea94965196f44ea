package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;

/** Every resource's curve. Each cell learns them all from the fills that it sees, and defers to the owner's level. */
final class Curves {
    /** A young leader learns faster, so that it has usable levels within a minute. */
    private static final double SHARE_OF_EXPERIENCE = 0.15;

    private static final double HABIT_MEMORIES = 2.5;
    private static final double HABIT_SHARE_OF_EXPERIENCE = 0.2;
    private static final double DOLLAR_WEIGHT = 0.16;
    private static final double MOST_SHIPPING_SHARE = 0.4;
    private static final double UNKNOWN_LUMP = 0.01;

    private Estate estate;
    private Curve[] curves = new Curve[0];
    private double usualUsdPerGb;
    private Scale scale = Scale.UNKNOWN;
    /** The usual value for which the levels stand. */
    private double levelsValue;

    private double stalenessS;
    private double experienceS;
    /** Without what was inherited, which does not include the habits. */
    private double ownExperienceS;

    private long version;

    Curves(Estate estate) {
        this.estate = estate;
        amend(estate);
    }

    void amend(Estate later) {
        estate = later;
        int known = curves.length;
        curves = Arrays.copyOf(curves, later.resourceCount());
        for (int resource = known; resource < curves.length; resource++) {
            curves[resource] = new Curve(later.resource(resource).kind() == Resource.Kind.LINK);
        }
        usualUsdPerGb = later.topology().links().stream()
                .mapToDouble(link -> (link.usdPerGb() + link.usdPerGbBack()) / 2)
                .average()
                .orElse(0);
    }

    /**
     * Fits the curves to the traffic.
     *
     * @param lateS how long the other cells' admissions take to be seen here
     */
    void reshape(AvailableCapacity room, Scale latest, double lateS, double headroom) {
        stalenessS = lateS;
        scale = latest;
        revalue(scale.value());
        version++;
        for (int resource = 0; resource < curves.length; resource++) {
            if (isPriced(resource, room)) {
                double piece = curves[resource].isLink ? scale.kbps() : scale.millicores();
                double lump = piece > 0 ? piece / room.capacity(resource) : UNKNOWN_LUMP;
                Mirror mirror = curves[resource].mirror;
                mirror.fit(room.ownUse(resource), room.used(resource), stalenessS / scale.turnoverS() / lump);
                curves[resource].reshape(lump * (1 + mirror.gain()), scale, headroom);
            }
        }
    }

    /** Levels are multiples of the usual value, and so follow it at once. */
    void revalue(double value) {
        if (value > 0) {
            for (Curve curve : curves) {
                curve.level *= levelsValue > 0 ? value / levelsValue : 1;
            }
            levelsValue = value;
        }
    }

    double levelsValue() {
        return levelsValue;
    }

    void learn(AvailableCapacity room, double elapsedS) {
        if (scale.value() == 0) {
            return;
        }
        experienceS += elapsedS;
        ownExperienceS += elapsedS;
        double longestS = 1 + SHARE_OF_EXPERIENCE * experienceS;
        for (int resource = 0; resource < curves.length; resource++) {
            if (isPriced(resource, room) && room.reachable(resource)) {
                curves[resource].learn(fill(resource, room), elapsedS, scale.memoryS(), longestS);
                curves[resource].mirror.follow(room.ownUse(resource), elapsedS, stalenessS);
            }
        }
    }

    /** By how much a figure for what is usual follows the present in this time. It is slower than the levels. */
    double habitStep(double elapsedS) {
        return Math.min(
                1,
                elapsedS / Math.min(HABIT_MEMORIES * scale.memoryS(), 1 + HABIT_SHARE_OF_EXPERIENCE * ownExperienceS));
    }

    /** @param endings of all cells, by {@link Endings#slot} */
    void lookAhead(AvailableCapacity room, double[] endings, double habitStep) {
        version++;
        for (int resource = 0; resource < curves.length; resource++) {
            if (isPriced(resource, room)) {
                Curve curve = curves[resource];
                curve.meanFill += habitStep * (fill(resource, room) - curve.meanFill);
                System.arraycopy(endings, Endings.slot(resource, 0), curve.endings, 0, curve.endings.length);
            }
        }
    }

    Curve get(int resource) {
        return curves[resource];
    }

    int count() {
        return curves.length;
    }

    Scale scale() {
        return scale;
    }

    /** It changes whenever the shapes do. */
    long version() {
        return version;
    }

    /** For how long these levels have been learned, here or by the cell that they came from. */
    double experienceS() {
        return experienceS;
    }

    void inheritExperience(double seconds) {
        experienceS = seconds;
    }

    /**
     * Set so that shipping a large query's data over an ordinary link costs a fixed share of its value. One that is far
     * larger than all the others gets a lower weight, or the bill alone would keep it from an idle site.
     */
    double usdWeight(Query query) {
        Double admissionUsd = estate.topology().admissionUsd();
        if (admissionUsd != null) {
            return 1 / admissionUsd;
        }
        double gb = Census.gb(query);
        double perGb = DOLLAR_WEIGHT * scale.valuePerGb();
        if (perGb * gb > MOST_SHIPPING_SHARE * query.value()) {
            perGb = MOST_SHIPPING_SHARE * query.value() / gb;
        }
        return perGb > 0 && usualUsdPerGb > 0 ? perGb / usualUsdPerGb : 1e-9;
    }

    double price(int resource, AvailableCapacity room) {
        return isPriced(resource, room) ? curves[resource].price(fill(resource, room), scale.memoryS()) : 0;
    }

    /** With what the other cells have probably done since their last news. */
    double likelyFill(int resource, AvailableCapacity room) {
        double used = (double) room.used(resource) + curves[resource].mirror.unseen(room.ownUse(resource));
        return Math.max(0, Math.min(1, used / (double) room.capacity(resource)));
    }

    static double fill(int resource, AvailableCapacity room) {
        return Math.min(1, (double) room.used(resource) / room.capacity(resource));
    }

    private boolean isPriced(int resource, AvailableCapacity room) {
        return estate.resource(resource).kind() != Resource.Kind.QUOTA && room.capacity(resource) > 0;
    }
}
