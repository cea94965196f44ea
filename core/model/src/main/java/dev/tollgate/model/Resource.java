package dev.tollgate.model;

/**
 * Something that can be reserved, in whole millicores or kbit/s.
 *
 * @param from the index of the site where a link starts, the site itself for compute, or -1 for a quota
 * @param to likewise, where a link ends
 * @param capacity what new reservations must stay within
 * @param owner the index of the cell that owns it
 */
public record Resource(
        String name, Kind kind, int from, int to, long capacity, double usdPerGb, double rttMs, int owner) {
    /** A tenant's quota is a resource too, so that loans keep it exact across cells. */
    public enum Kind {
        COMPUTE,
        LINK,
        QUOTA
    }

    public static String linkName(String from, String to) {
        return from + ">" + to;
    }

    public static String coreQuotaName(String tenant) {
        return "cores:" + tenant;
    }

    public static String bandwidthQuotaName(String tenant) {
        return "bandwidth:" + tenant;
    }
}
