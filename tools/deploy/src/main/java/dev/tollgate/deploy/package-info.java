/** Real machines: from a topology and a list of hosts to each node's configuration and certificates. */
package dev.tollgate.deploy;
