/** The clock on which clients and nodes count promised time. */
package dev.tollgate.clock;
