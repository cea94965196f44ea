# A lost borrower's standing share of a quota comes back only with a fence

Status: not a bug

While a cell is lost, its standing share of each quota cannot be used elsewhere.

Found by a reading of the code.

It cannot come back safely by itself. A cell that hears nobody may be cut off, or the others may be dead, and it cannot tell which. The manual promises that it goes on admitting and renewing on its share for as long as that lasts. The owner likewise cannot tell a dead borrower from one that is doing just that. If it took the share back after any time at all, a cut of that length would have both sides use it, which breaks the first promise. Letting the share lapse would stop a cut-off region's limited tenants after 90 s. So only the operator's word frees it. [NEW14](bug-NEW14-fence-strands-quota.md) mended a case in which even that did not.
