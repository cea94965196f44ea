package dev.tollgate.deploy;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.transport.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/**
 * The machines, as the operator writes them.
 *
 * @param sites each site's host names or IP addresses
 * @param overLink by a link such as {@code fra>ams}, and then by a host at its far end: another address of that host,
 *     which the near end reaches only over that link
 * @param reroutes false if the network never takes another way around a failed link, so that none needs such an address.
 *     That is not the default, since a rerouted probe would vouch for a dead link. Say so only if it is true of every
 *     link. See journal/bugs/bug-Q11-unsafe-defaults.md.
 */
public record Hosts(
        Map<String, List<String>> sites,
        Map<String, Map<String, String>> overLink,
        @Nullable Boolean reroutes) {
    private static final String LABEL = "[A-Za-z0-9](?:[A-Za-z0-9-]{0,61}[A-Za-z0-9])?";

    /**
     * The names that both TLS and a URL take. The JDK drops a final dot before it compares a name with a certificate, and
     * its URIs have no host if the last of several labels begins with a digit.
     */
    private static final Pattern DNS_NAME =
            Pattern.compile("(?=.{1,253}$)(?=.*[A-Za-z])(?:(?:" + LABEL + "\\.)+(?=[A-Za-z]))?" + LABEL);

    public Hosts {
        sites = requireNonNullElse(sites, Map.of());
        overLink = requireNonNullElse(overLink, Map.of());
    }

    List<String> at(String site) {
        return requireNonNullElse(sites.get(site), List.of());
    }

    /** How a host at {@code to} is reached over the link from {@code from}. */
    String overLink(String from, String to, String host) {
        return overLink.getOrDefault(Resource.linkName(from, to), Map.of()).getOrDefault(host, host);
    }

    /** Whether that address is silent while the link is down. A probe that goes around a dead link would vouch for it. */
    boolean provesLink(String from, String to, String host) {
        return Boolean.FALSE.equals(reroutes)
                || Address.isLoopback(host)
                || overLink.getOrDefault(Resource.linkName(from, to), Map.of()).containsKey(host);
    }

    void check(Estate estate) {
        Set<String> seen = new HashSet<>();
        for (String site : sites.keySet()) {
            if (estate.siteIndex(site) == Estate.NONE) {
                throw new InvalidInputException("sites." + site, "is not in the topology. Add it there, or remove it.");
            }
            for (String host : at(site)) {
                checkHost("sites." + site, host);
                if (!seen.add(host)) {
                    throw new InvalidInputException("sites." + site, "repeats '" + host + "'. List each host once.");
                }
            }
        }
        overLink.forEach((link, addresses) -> checkLink(estate, link, addresses));
        for (Site site : estate.topology().sites()) {
            if (site.state() != Site.State.RETIRED && at(site.name()).isEmpty()) {
                throw new InvalidInputException("sites." + site.name(), "has no hosts. List at least one.");
            }
        }
        for (Link link : estate.topology().links()) {
            checkProbedDirectly(link.a(), link.b());
            checkProbedDirectly(link.b(), link.a());
        }
    }

    private void checkProbedDirectly(String from, String to) {
        String link = Resource.linkName(from, to);
        for (String host : at(to)) {
            if (!provesLink(from, to, host)) {
                throw new InvalidInputException(
                        "over_link." + link,
                        "has no address for " + host
                                + ". Give one that is routed over that link only, or add 'reroutes: false' if the network never routes around a failed link.");
            }
        }
    }

    private void checkLink(Estate estate, String link, @Nullable Map<String, String> addresses) {
        String field = "over_link." + link;
        int index = estate.resourceIndex(link);
        if (index == Estate.NONE || estate.resource(index).kind() != Resource.Kind.LINK || addresses == null) {
            throw new InvalidInputException(field, "must name a link of the topology, and map hosts to addresses.");
        }
        String farEnd = estate.site(estate.resource(index).to()).name();
        addresses.forEach((host, address) -> {
            if (!at(farEnd).contains(host)) {
                throw new InvalidInputException(field, "names '" + host + "'. Use a host of " + farEnd + ".");
            }
            checkHost(field, address);
        });
    }

    private static void checkHost(String field, @Nullable String host) {
        if (host == null || !(IPAddress.isValid(host) || DNS_NAME.matcher(host).matches())) {
            throw new InvalidInputException(
                    field,
                    "has '" + host + "'. Give a host name or IP address, with no port. A name must not end with a dot,"
                            + " and its last part must begin with a letter.");
        }
    }
}
