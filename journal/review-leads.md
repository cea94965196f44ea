# Tests that became weaker, and leads not followed

Testers that were models read the fixes and their tests. All of this comes from reading, and none has been reproduced.

## Checks to make strict again

- Python's `reservation.down` is checked only against a scripted node.

## Leads

- `saveAsTable` may set a restricted table aside in its open parent folder.
- Stopping an earlier holder before it hears of a `resume` may cancel its successor's query.
