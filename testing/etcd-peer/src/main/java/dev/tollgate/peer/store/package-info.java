/** What the peer keeps in etcd, and how it is read and written. */
package dev.tollgate.peer.store;
