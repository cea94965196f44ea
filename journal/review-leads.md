# Tests that became weaker, and leads not followed

Testers that were models read the fixes and their tests. All of this comes from reading, and none has been reproduced.

## Checks to make strict again


## Leads

- `saveAsTable` may set a restricted table aside in its open parent folder.
