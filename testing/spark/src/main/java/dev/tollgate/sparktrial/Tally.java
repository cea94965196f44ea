package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.Desk.Verdict;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.lang3.StringUtils;

/** Counts one part of the comparison, and reports each difference. */
final class Tally {
    private final String name;
    private final Checks checks;
    private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
    private final Map<String, Integer> refusals = new TreeMap<>();
    private int all;
    private final Set<String> equal = new HashSet<>();
    private int equalAndCut;

    Tally(String name, Checks checks) {
        this.name = name;
        this.checks = checks;
    }

    synchronized void add(Desk.Finding finding) {
        Outcome got = finding.placed();
        all++;
        counts.merge(finding.verdict(), 1, Integer::sum);
        String statement = got.label() + "\n" + got.text().indent(6);
        switch (finding.verdict()) {
            case EQUAL -> {
                equal.add(got.label());
                equalAndCut += got.hosts().size() > 1 ? 1 : 0;
            }
            case REFUSED -> refusals.merge(kind(got.refusal()), 1, Integer::sum);
            case DIFFERENT ->
                checks.that(
                        false,
                        statement + "      got:    " + got.against(finding.plain()) + "\n      wanted: "
                                + finding.plain().against(got));
            default -> {}
        }
        checks.that(got.shuffledBytes() == 0, statement + "      Spark shuffled between sites");
    }

    /** Refusing all, or running all at one site, would give no difference either. */
    synchronized void report(Set<String> crossedLinks, double mostRefused, double leastCut) {
        if (all == 0) {
            return;
        }
        long crossed = equal.stream().filter(crossedLinks::contains).count();
        System.out.printf("%n== %s: %d%n", name, all);
        for (Verdict verdict : Verdict.values()) {
            System.out.printf(
                    "%7d %s%s%n",
                    counts.getOrDefault(verdict, 0),
                    verdict.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    verdict == Verdict.EQUAL
                            ? ", of which " + crossed + " sent rows between sites and " + equalAndCut
                                    + " ran tasks at several"
                            : "");
        }
        refusals.forEach((kind, count) -> System.out.printf("%11d refused: %s%n", count, kind));
        checks.that(counts.getOrDefault(Verdict.REFUSED, 0) <= mostRefused * all, "too many were refused");
        checks.that(equalAndCut >= leastCut * all, "too few ran at several sites");
    }

    @Override
    public synchronized String toString() {
        return name + " " + counts;
    }

    private static String kind(String refusal) {
        return StringUtils.abbreviate(refusal.replaceAll("\\S*[/@]\\S*|\\d+", "_"), 180);
    }
}
