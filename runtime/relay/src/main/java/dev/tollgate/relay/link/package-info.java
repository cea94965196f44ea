/** Who may use a link's spare bandwidth, and when. Nothing here reads a clock or a socket. */
package dev.tollgate.relay.link;
