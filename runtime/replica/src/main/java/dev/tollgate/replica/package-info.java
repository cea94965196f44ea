/** One replica of a cell: the ledger on Ratis and RocksDB, and the thread that leads. */
package dev.tollgate.replica;
