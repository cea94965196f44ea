/** The public HTTP interface. */
package dev.tollgate.server.http;
