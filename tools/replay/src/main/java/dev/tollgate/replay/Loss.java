package dev.tollgate.replay;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A site or a whole region that is out of reach for a while of the trace's time.
 *
 * @param crashes whether all that runs there stops, or only its links to the rest
 */
public record Loss(String name, double atS, double forS, boolean crashes) {
    private static final Pattern FORM = Pattern.compile("([^@]+)@(\\d{1,10}(?:\\.\\d+)?)\\+(\\d{1,10}(?:\\.\\d+)?)");

    /** Reads {@code NAME@AT+SECONDS}. */
    public static Loss parse(String text, boolean crashes) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new InvalidInputException(
                    option(crashes),
                    "is '" + text + "'. Give a site or region, a time and a length, as in fra@600+120.");
        }
        return new Loss(
                parts.group(1), Double.parseDouble(parts.group(2)), Double.parseDouble(parts.group(3)), crashes);
    }

    /** In a trace of Unix times, a time that is none counts from the first arrival. */
    double beginsAtS(double firstArrivalS) {
        boolean relative = firstArrivalS >= TraceLine.LEAST_UNIX_TIME_S && atS < TraceLine.LEAST_UNIX_TIME_S;
        return relative ? firstArrivalS + atS : atS;
    }

    InvalidInputException missesTheTrace(String how) {
        return new InvalidInputException(
                option(crashes), "has a loss of " + name + " that " + how + ". Give a time within the trace.");
    }

    /** A site's name wins over a region's. */
    int[] sites(Estate estate) {
        int[] sites = estate.siteIndex(name) != Estate.NONE
                ? new int[] {estate.siteIndex(name)}
                : IntStream.range(0, estate.siteCount())
                        .filter(site -> estate.site(site).region().equals(name))
                        .toArray();
        if (sites.length == 0) {
            throw new InvalidInputException(
                    option(crashes), "names '" + name + "', which is no site or region of the topology.");
        }
        return sites;
    }

    private static String option(boolean crashes) {
        return crashes ? "--lose" : "--cut";
    }
}
