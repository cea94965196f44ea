# One completion broke usage for good

Status: fixed

Found by a tester that was a model. A completion gave `link_bytes` for `cores:eng>data`, and `/v1/usage` was 503 from then on.

**Cause.** Any resource of that name was taken for a link.

**Fix.** `Meter.measure` ignores a name that is not a link, so a history that holds such an event is summed too.

**Test.** `MeterTest.aQuotaThatIsReportedAsALinkIsIgnored`. Its 2 cases were run again on real processes, and hold.
