package dev.tollgate.client;

/**
 * One lane's requests in flight, and when its next may leave. A batch keeps its connection until its slowest call is
 * decided. Calls for a lost site take seconds, so they would soon hold every connection, and nothing else could leave. So
 * the longer the flights have lasted, and the fewer connections are left, the further apart the next ones leave. When all
 * flights take equally long, about half of the connections are then in use.
 */
final class Spacing {
    private int flights;
    private long sumOfDeparturesUs;
    private long lastDepartureUs;
    /** The departure of the latest flight that has landed. */
    private long answeredUpToUs;

    int flights() {
        return flights;
    }

    void departed(long nowUs) {
        answeredUpToUs = flights == 0 ? nowUs : answeredUpToUs;
        flights++;
        sumOfDeparturesUs += nowUs;
        lastDepartureUs = nowUs;
    }

    void landed(long departedUs) {
        answeredUpToUs = Math.max(answeredUpToUs, departedUs);
        flights--;
        sumOfDeparturesUs -= departedUs;
    }

    /**
     * How long the next flight must still wait. That is never longer than it takes to get a new connection.
     *
     * @param busy the connections that all lanes of this pace hold
     * @param free those that they could have at once
     */
    long waitUs(int busy, int free, long nowUs) {
        if (flights == 0) {
            return 0;
        }
        double used = (double) busy / (busy + free);
        long meanAgeUs = lastDepartureUs - sumOfDeparturesUs / flights;
        // Flights that are stuck say nothing of the next one, if later ones have landed.
        long apartUs = Math.min((long) (meanAgeUs * used * used * used * used), (lastDepartureUs - answeredUpToUs) / 2);
        return lastDepartureUs + Math.min(apartUs, Dials.BETWEEN_SPARES_US) - nowUs;
    }
}
