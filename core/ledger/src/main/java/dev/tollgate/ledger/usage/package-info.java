/** Usage, refusals and the transfer bill, by tenant, site and link, from a cluster's history. */
package dev.tollgate.ledger.usage;
