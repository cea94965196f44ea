package dev.tollgate.pricing;

/** What is measured of the demand for each resource. Each is a value a second, in which older queries fade. */
enum Signal {
    /** Admitted on the resource. */
    TRAFFIC(0),
    /** The traffic, as far as it came while the resource was nearly full. It rises before anything is refused. */
    CROWDING(1),
    /** Refused for want of the resource. */
    REFUSALS(2);

    /** Among a resource's figures, in gossip too. */
    final int place;

    Signal(int place) {
        this.place = place;
    }

    double memoryS(Tuning tuning) {
        return switch (this) {
            case TRAFFIC -> tuning.trafficMemoryS();
            case CROWDING -> tuning.crowdingMemoryS();
            case REFUSALS -> tuning.refusalMemoryS();
        };
    }
}
