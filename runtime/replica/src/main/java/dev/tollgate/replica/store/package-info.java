/** A replica's files: its folder, the history in RocksDB, checkpoints and backups. */
package dev.tollgate.replica.store;
