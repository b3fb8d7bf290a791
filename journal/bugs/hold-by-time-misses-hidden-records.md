# A hold from a time missed hidden records

**Found by** two independent testers (models), of the remote tier and of the guards. After DeleteRecords, `hold create --from TIME` began above
hidden records of that time if the first visible record was older or compacted away. A purge then removed them.

**Cause.** The command resolved the time with ListOffsets, which sees only visible records, and guessed about the rest.

**Fix.** The leaders search from the retained start offset (`FindRetainedOffsets`). Holding from offset 0 whenever something is hidden would have been
simpler, but would forbid the purge of older records, which the operator may be obliged to remove.

**Test.** `UndeleteTest.startsAHoldByTimeAtTheFirstHiddenRecordOfThatTime`, with uploaded and with local hidden records.

**Cost.** None on the write or read path.
