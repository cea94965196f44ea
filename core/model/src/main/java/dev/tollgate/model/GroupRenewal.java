package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;

/**
 * The answer to a {@link GroupRound}. The holder may rely on {@code remainingS}, counted from when it asked, for every
 * member that is not in {@code notRenewed}.
 *
 * @param group its name, after the tenant's if the token is of one tenant
 * @param notRenewed the members that are promised nothing. A renewal of each by itself tells why.
 * @param down by member, as {@link Lease#down}. Every other member has nothing down.
 */
public record GroupRenewal(
        String group, long round, double remainingS, List<String> notRenewed, Map<String, List<String>> down) {
    public GroupRenewal {
        Require.present("group", group);
        notRenewed = List.copyOf(Require.present("not_renewed", notRenewed));
        down = requireNonNullElse(down, Map.of());
    }

    /** About how many bytes its names take in a message. */
    public long bytes() {
        return GroupRound.bytesOf(notRenewed)
                + GroupRound.bytesOf(List.copyOf(down.keySet()))
                + down.values().stream().mapToLong(GroupRound::bytesOf).sum();
    }
}
