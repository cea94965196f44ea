# GR4. Two fixes for restores were lost

Status: fixed

NEW750 concerned a repeated restore, and NEW751 the audit. Their branch is gone, and no more than that is known of them. So both areas were read again, and restores were repeated on a real cluster in each state of the new generation.
[NEW750](bug-NEW750-repeated-restore.md) and [NEW751](bug-NEW751-audit-of-a-restore.md) now hold what that found. Nothing shows that these are the faults that the lost branch had fixed.
