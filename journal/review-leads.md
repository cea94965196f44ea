# Tests that became weaker, and leads not followed

Testers that were models read the fixes and their tests. All of this comes from reading, and none has been reproduced.

## Checks to make strict again

- `SiteWatchTest`'s flood allows the documented 74 cores after 16 s, and allowed 10. Its test of a new cluster no longer checks that unseen posts are renewed.
- Python's `reservation.down` is checked only against a scripted node.

## Leads

- If a topology's version is used again just after a restore, an idle agent may keep the lost one.
- `saveAsTable` may set a restricted table aside in its open parent folder.
- Stopping an earlier holder before it hears of a `resume` may cancel its successor's query.
