# DV4. During an upgrade from 0.3.0, replicas kept different events for one completion

Status: fixed

Found by a tester that was a model. A release event had `actual.full_speed_s` while a new replica led, and lacked it while an old one did.

**Cause.** The leader logged the field at any feature level, and 0.3.0 skips it. The guide for developers allowed a field that "may be lost without harm", which no field of an event is.

**Fix.** This release decides nothing below level 3, so it never writes a log that 0.3.0 reads. The guide now says that every new field of a record needs a level.

**Test.** `LoggedFieldsTest` fails when a record gains a field.
