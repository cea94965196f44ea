package dev.tollgate.testbed.wan;

/** The bytes that one direction of a link has delivered since the emulator started. */
public record LinkTraffic(String name, boolean live, long controlBytes, long bulkBytes, double bulkBytesPerS) {}
