# NEW5082. Some relayed bytes are in no count

Status: open

Found by a model's reading. It is what [MA21](bug-MA21-relayed-bytes-pass-unbilled.md) leaves.

- A reader's relay of 0.5.0 claims nothing, and a lease that was read before level 5 gives credit once. A sender cannot tell that relay's reads from those on a free route, and two old relays would still serve each other. Upgrading the relays ends it.
- A sender that restarts may have had more than one window of a read on its way, as on a long, fast link that was cut. Only one is counted. None is if no answer on that route ever arrived, since the request may not have arrived either.

**Left to try.** Let relays hold the feature level back. Work out the sender's window at the reader's relay, from the receipts that it sent, and have a sender say when it started.

**Test.** `SplitRoutesTest.allThatALinkLostIsCountedAfterItsSenderRestarts`.
