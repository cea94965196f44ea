/** The relay of a site: engines read remote files through it, for as long as their query holds its lease. */
package dev.tollgate.relay;
