/** The Java client. */
package dev.tollgate.client;
