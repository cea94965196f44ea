package dev.tollgate.model;

import java.util.List;
import java.util.Map;

/** Where a query's work runs, how its data travels, what that holds and what it costs. */
public record Placement(List<Part> parts, Reserved reserved, double usd) {
    /** A share of one input, read along {@code route}, processed at {@code site}, its output sent along the other. */
    public record Part(int input, double share, String site, List<String> route, List<String> resultRoute) {}

    /** By the name of the site or directed link. */
    public record Reserved(Map<String, Long> millicores, Map<String, Long> kbps) {}
}
