# Shares as running sums

## The problem

One weight or one guarantee made every plan ([BK2](bugs/bug-BK2-one-weight-or-guarantee-cuts-a-cell.md)) and every new claim ([BK1](bugs/bug-BK1-one-weight-or-guarantee-stops-all-spare.md)) divide the spare among all tenants.
