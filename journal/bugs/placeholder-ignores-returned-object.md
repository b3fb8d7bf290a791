# The placeholder of a restore ignored the return of its object

- **Found by** the developers, from the code; an independent tester (a model) of the operator's tools showed it on real processes.
- **How it showed.** An object was missing during a restore, and was put back afterwards. Only 100 of 300 records were readable.
- **Cause.** The key of a missing object is unknown, so its placeholder has a random one, and no footer.
- **Fix.** While the recent entries have a placeholder, the controller lists the 256 possible prefixes of its start offset, and replaces it by an object with an intact footer.
  `partition discard` gives up a range whose object does not return.
- **Test.** `RestoreIssuesTest.servesAnObjectThatIsPutBackAfterARestore` failed before the fix.
- **Cost.** 256 listings for each placeholder, every 10 s at first and then once a minute.
- **What remains.** A placeholder that has moved into a manifest page, after at most 48 later segments, is no longer replaced: the controller does not write pages. It can only be given up.
  From the code, not tested: a shorter object of an interrupted recovery can take the placeholder's start, after which the real one no longer matches.
