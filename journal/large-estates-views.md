# What an operator reads of 10,000 tenants

Three answers grew with the tenants. `/v1/capacity` was 2.7 MB with 1,000, and the web page asked for it each second. `/v1/activity` has 578 numbers for each listed tenant, idle or not. A quota has up to seven series of metrics.

| | chosen | set aside, by argument |
| --- | --- | --- |
| capacity | Filters and pages at the node that was asked. The page asks for the 500 fullest quotas. | Filters at each leader. They would save traffic between nodes, but readers could no longer share one round of reports. |
| the last day | Over 1,000 tenants, cells send each tenant's totals without its curves, and the node keeps the busiest 200. | Each cell sends only its own busiest. A tenant that one cell leaves out would then get a wrong total. |
| metrics | A leader gives the 1,000 quotas that it uses most, and counts the rest. | No series for quotas. Small estates have alerts on them. |

Nothing changes for the last day or the page up to 500 tenants. A replica still keeps 289 slots for each tenant that was active in them, which has not been measured at this size.
