/**
 * The rules by which a log from before feature level 4 is applied, once, before the next checkpoint. They are frozen: a change
 * would give stored data another meaning. journal/old-data-migrates-once.md has the argument.
 */
package dev.tollgate.ledger.migration;
