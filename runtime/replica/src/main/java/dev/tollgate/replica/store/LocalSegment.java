package dev.tollgate.replica.store;

import java.nio.file.Path;

/** A sealed segment on this replica's disk. */
record LocalSegment(HistoryFile listed, Path path) {}
