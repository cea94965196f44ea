package dev.tollgate.pricing;

import static dev.tollgate.pricing.Signal.CROWDING;
import static dev.tollgate.pricing.Signal.REFUSALS;
import static dev.tollgate.pricing.Signal.TRAFFIC;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;

/** The heights of each resource's rent and wall when it is full: what all of it costs for a second, in usual values. */
final class Levels {
    final Pressure own;
    /** The other cells' together. */
    final Pressure remote;

    private final Tuning tuning;
    private final RemoteLoadEstimator remoteLoad;
    private Tuning.Curve[] curves = {};

    Levels(Tuning tuning) {
        this.tuning = tuning;
        remoteLoad = new RemoteLoadEstimator(tuning);
        own = new Pressure(tuning);
        remote = new Pressure(tuning);
    }

    void amend(Estate estate) {
        curves = new Tuning.Curve[estate.resourceCount()];
        Arrays.setAll(
                curves, index -> estate.resource(index).kind() == Resource.Kind.LINK ? tuning.link() : tuning.site());
        remoteLoad.resize(curves.length);
        own.resize(curves.length);
        remote.resize(curves.length);
    }

    int count() {
        return curves.length;
    }

    Tuning.Curve curve(int resource) {
        return curves[resource];
    }

    double rent(int resource) {
        return curves[resource].rentPerRefusal() * rate(resource, REFUSALS)
                + curves[resource].rentPerCrowding() * rate(resource, CROWDING);
    }

    double wall(int resource) {
        return curves[resource].wallPerTraffic() * rate(resource, TRAFFIC);
    }

    void admitted(int resource, double value) {
        own.add(resource, TRAFFIC, value);
    }

    /** @param affordableRent the most that the query could have paid for all of the resource, for a second */
    void refused(int resource, double value, double affordableRent) {
        double ceiling = tuning.mostRentMultiple() * affordableRent;
        if (rent(resource) < ceiling) {
            own.add(resource, REFUSALS, value * (1 - rent(resource) / ceiling));
        }
    }

    /** @param observedS for how much of the elapsed time the room stands. The rest was a pause of the process. */
    void advance(AvailableCapacity room, double elapsedS, double observedS, double stalenessS) {
        own.fade(elapsedS);
        for (int resource = 0; resource < curves.length; resource++) {
            remoteLoad.advance(
                    resource, room, rate(resource, TRAFFIC) * stalenessS, stalenessS > 0 ? elapsedS / stalenessS : 1);
            double traffic = own.rate(resource, TRAFFIC);
            if (traffic > 0 && curves[resource].rentPerCrowding() > 0) {
                double nearness = Charge.height(curves[resource].wallGrowth(), fill(resource, room));
                own.add(resource, CROWDING, traffic * nearness * observedS);
            }
        }
    }

    /** With what the other cells have probably done since their last news. */
    double fill(int resource, AvailableCapacity room) {
        double used = (double) room.used(resource) + remoteLoad.unseen(resource, room);
        long capacity = room.capacity(resource);
        return capacity == 0 ? 0 : Math.max(0, Math.min(1, used / (double) capacity));
    }

    private double rate(int resource, Signal signal) {
        return own.rate(resource, signal) + remote.rate(resource, signal);
    }
}
