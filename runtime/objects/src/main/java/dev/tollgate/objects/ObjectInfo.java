package dev.tollgate.objects;

import java.time.Instant;

/**
 * One version of an object.
 *
 * @param key relative to the store's prefix
 * @param version differs for other bytes. A copy of the store may have other versions, so do not keep one for good.
 * @param modified by the store's clock, and perhaps in whole seconds
 */
public record ObjectInfo(String key, long length, String version, Instant modified) {}
