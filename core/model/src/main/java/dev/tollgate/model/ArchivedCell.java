package dev.tollgate.model;

import java.util.HexFormat;

/**
 * The part of a lost cell's history that a restore keeps. It is fixed once, since a cell that was only cut off may go on
 * uploading, and an ID that has had 410 must not get a decision later.
 *
 * @param generation in hexadecimal. It tells the cell's log from any other that was founded under its name.
 * @param branch of the archive. An override begins a new one, whose events are numbered anew.
 * @param lastSeq the last event that is kept
 */
public record ArchivedCell(String cell, String generation, long branch, long lastSeq) {
    public ArchivedCell {
        Require.name("cell", cell);
        if (!Require.present("generation", generation).matches("[0-9a-f]{16}")) {
            throw new InvalidInputException("generation", "must be 16 hexadecimal digits, as in the archive's keys.");
        }
        if (lastSeq < 1) {
            throw new InvalidInputException("last_seq", "must be the number of the cell's last archived event.");
        }
    }

    public static ArchivedCell of(String cell, long generation, long branch, long lastSeq) {
        return new ArchivedCell(cell, HexFormat.of().toHexDigits(generation), branch, lastSeq);
    }
}
