package dev.tollgate.ledger.usage;

import dev.tollgate.model.Holder;
import dev.tollgate.model.InvalidInputException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A grouping as a report names it: {@code tenant}, or {@code label:team} with the label's key. */
public record Breakdown(Grouping grouping, @Nullable String labelKey) {
    public static Breakdown named(String name) {
        int colon = name.indexOf(':');
        String key = colon < 0 ? null : name.substring(colon + 1);
        if (Holder.LABEL.equals(key)) {
            throw new InvalidInputException(
                    "by", "names " + key + ", which differs for each query. Give another label.");
        }
        for (Grouping grouping : Grouping.values()) {
            Breakdown breakdown = new Breakdown(grouping, key);
            if (grouping.isByLabel() == (key != null)
                    && !"".equals(key)
                    && breakdown.toString().equals(name)) {
                return breakdown;
            }
        }
        throw new InvalidInputException(
                "by",
                "is '" + name
                        + "'. Give any of tenant, site, link, tenant-site, tenant-link, label:KEY and label-site:KEY.");
    }

    /** The one label that they name, if any. */
    public static @Nullable String labelKeyOf(List<Breakdown> breakdowns) {
        List<String> keys = breakdowns.stream()
                .map(Breakdown::labelKey)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (keys.size() > 1) {
            throw new InvalidInputException("by", "names the labels " + keys + ". Ask for one at a time.");
        }
        return keys.isEmpty() ? null : keys.get(0);
    }

    @Override
    public String toString() {
        return labelKey == null ? grouping.toString() : grouping + ":" + labelKey;
    }
}
