# An import of a hub's links can stall while others keep adding links to that hub (open)

**Found by** a model, testing the fix of [blind writes](blind-writes.md) independently.

**How it shows.** An import of 50,000 links from one hub had not ended after 300 s, while a program added ten links of another type to it each second. Release 0.4.0 took 16 s.

**Cause.** Each commit is a strong transaction that reads all links of its sources, so any new link of the hub is a conflict. Smaller commits would read just as much.

**No fix was tried yet.** The commit would have to read only the links that its edits rest on, or the nodes check conditions on single links. The check stays, since without it imports lose acknowledged commits.

**Test.** `BusyHubTest.aLinkOfAnotherTypeDoesNotConflictWithAnImportsCommit` is expected to fail. It shows the needless conflict, whose repetition is the stall.
