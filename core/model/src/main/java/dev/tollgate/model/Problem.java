package dev.tollgate.model;

/**
 * Something that is wrong with the cluster. The kind is text, because clients must be able to read kinds that are new.
 *
 * @param subject the cell, site, link or replica that it is about
 */
public record Problem(String kind, String subject, String message) {
    public static final String CELL_SILENT = "cell_silent";
    public static final String CELLS_APART = "cells_apart";
    public static final String ROOM_STRANDED = "room_stranded";
    public static final String SITE_UNREACHABLE = "site_unreachable";
    public static final String LINK_UNREACHABLE = "link_unreachable";
    public static final String WORKERS_LOST = "workers_lost";
    public static final String REPLICA_SILENT = "replica_silent";
    public static final String REPLICA_BEHIND = "replica_behind";
    public static final String REPLICA_SLOW = "replica_slow";
    public static final String STANDBY_LOST = "standby_lost";
    public static final String NO_STANDBY = "no_standby";
    public static final String SPREAD_LOST = "spread_lost";
    public static final String DISK_FULL = "disk_full";
    public static final String CELL_OUT_OF_DISK = "cell_out_of_disk";
    public static final String ARCHIVE_BEHIND = "archive_behind";
    public static final String ARCHIVE_DAMAGED = "archive_damaged";
    public static final String ARCHIVE_UNSAFE = "archive_unsafe";
    public static final String GRACE_WITHHELD = "grace_withheld";
    public static final String DATE_WRONG = "date_wrong";
    public static final String DATE_IN_DOUBT = "date_in_doubt";
    public static final String LEADER_CHANGED = "leader_changed";
}
