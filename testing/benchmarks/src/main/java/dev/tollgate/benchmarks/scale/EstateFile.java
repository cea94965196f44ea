package dev.tollgate.benchmarks.scale;

import dev.tollgate.formats.Json;

/**
 * Prints the stand-in's topology, for a run on real machines. It takes the stand-in's settings, such as {@code mix}, and
 * {@code one-cell} (12 sites), {@code four-cells} (52) or {@code small} (100) in place of 300 sites in 24 cells.
 */
public final class EstateFile {
    private EstateFile() {}

    public static void main(String[] arguments) {
        System.out.println(Json.text(new StandInEstate(new StandInSettings(arguments)).estate.topology()));
    }
}
