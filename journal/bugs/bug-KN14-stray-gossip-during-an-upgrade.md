# KN14. During an upgrade from 0.3.0, stray gossip could overbook or stop a cell

Status: fixed

Found by a model, by reading [W1](bug-W1-stray-gossip.md).

**Cause.** Below feature level 3, a node took messages that named no recipient.

**Fix.** It drops them at any level. So this release does not run beside 0.3.0, which upgrades with every node stopped.

**Test.** `AddressingTest.anUnaddressedMessageIsDroppedEvenBeforeTheLevelRises`.
