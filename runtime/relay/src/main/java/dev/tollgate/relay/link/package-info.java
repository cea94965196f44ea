/** Who may send on a link, and when. Nothing here reads a clock or a socket. */
package dev.tollgate.relay.link;
