# Editing a topology of 18,000 tenants

## The problem

With 18,000 nested guarantees, [any edit stalled a cell for 3 to 4 s](bugs/bug-BK6-with-many-nested-guarantees-any-topology-edit.md). Such an estate has 57,000 resources.
