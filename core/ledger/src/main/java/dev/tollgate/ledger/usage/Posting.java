package dev.tollgate.ledger.usage;

import java.util.List;

/**
 * All that one event means for usage. It needs neither the topology nor an earlier event, so each tenant's postings can be
 * summed apart from the others', and later.
 *
 * @param leaseMs of what it holds or frees
 * @param frees whether the amounts that its changes hold are given back instead
 */
public record Posting(
        String tenant, List<Label> labels, long timeMs, long leaseMs, boolean frees, List<Change> changes) {
    public record Label(String key, String value) {}
}
