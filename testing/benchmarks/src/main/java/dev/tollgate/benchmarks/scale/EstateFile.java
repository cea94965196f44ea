package dev.tollgate.benchmarks.scale;

import dev.tollgate.formats.Json;

/** Prints the stand-in's topology, for a run on real machines. It takes the stand-in's settings. */
public final class EstateFile {
    private EstateFile() {}

    public static void main(String[] arguments) {
        System.out.println(Json.text(new StandInEstate(new StandInSettings(arguments)).estate.topology()));
    }
}
